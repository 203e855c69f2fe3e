# A site was not sent the release that it runs

**Found by** a tester of deliveries.

**How it showed.** A site of one computer lost or damaged a release in a power cut, and its app stayed down though the ground had it. That happened in a freeze, behind a generation that waited for another app, after `rollback --to last-good`, under a held failure, and with Files that had been removed or replaced.

**Cause.** The ground sent a release only if some intent asked for it, and guessed from its steps when an old one was still needed. The cluster reported a lost release only in a few phases.

**Fix.** The site says what it needs. `Record.Relied` is every version that runs or may be returned to. A site reports the loss of any of their releases and Files, and lists in `Report.InUse` those that the ground could not tell from the statuses. The ground keeps what is listed, and `Ledger.Missing` has it sent first, as urgent, whatever waits. For a site of 3.0 it goes by the release that the status names.

**Cost.** A lost release is sent although a newer one that is on its way might soon have replaced it. The newer one is then patched from it. A site that has lost all its disks does not get back Files that were removed: their user waits until they are deployed or rolled back.

**Test.** `TestASiteReportsTheLossOfEveryReleaseThatItRunsFrom`, `TestAReleaseThatASiteNeedsNowIsSentFirstWhateverWaits`.
