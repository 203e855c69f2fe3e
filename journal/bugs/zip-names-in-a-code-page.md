# A zip from Windows was deployed with garbled names

**Found by** the tester of clients and connectors. `café.txt` reached the machine as `caf\202.txt`, and the generation was `running`.

**Cause.** A name was taken as raw bytes, although Windows writes it in the computer's own code page.

**Fix.** The UTF-8 name that some tools add beside it is used. Without that the zip is refused. The format names code page 437, but each language's Windows writes its own, so decoding would garble the others in silence.

**Cost.** Such a zip was accepted before, and must now be packed again.

**Test.** `TestANameInAWindowsCodePageIsReadOrRefused`.

The fix's tester found Chinese names whose bytes are also valid UTF-8. So a name that is not ASCII now needs the zip's flag for UTF-8, which also refuses old tools that wrote UTF-8 without it.
