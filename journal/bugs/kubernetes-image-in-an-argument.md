# `deploy` was silent about a shipped image that nothing would pull

**Found by** a tester of clients and connectors.

**How it showed.** An operator was given the image's name in an argument, and the cluster had no such image.

**Cause.** Only `image` fields are rewritten.

**Fix.** `deploy` names each shipped image that no such field names. Arguments are still not rewritten, since operators read versions from their tags.

**Cost.** None.

**Test.** `TestWhatCannotWorkIsRefusedBeforeItIsSent`.

**It stayed open.** `--image=web:2` may name an image for an operator to run, or a version that it compares or reports. The manifests look the same. The first needs the registry's address, and the second breaks with it.

**Since 4.0** such a value is rewritten, and keeps its tag before the digest, which serves both. See [adapting a chart](kubernetes-chart-is-not-adapted.md).
