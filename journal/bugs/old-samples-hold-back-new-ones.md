# Samples that were too old for Prometheus held back all others

**Showed** to a tester of clients.

**Cause.** Prometheus 2.42 answers 500 for them, which was tried again for ever.

**Fix.** That answer counts as a refusal of the samples.

**Cost.** None.

**Test.** `TestSamplesThatAreTooOldAreGivenUpWhateverTheStatus`.
