# An image past the limit was refused only on the machine

**Showed** to the tester of clients and connectors, with a sparse file of 65 GiB. The image was saved and sent, and its generation failed.

**Cause.** Only unpacking counted an image's bytes and entries.

**Fix.** The check that the command and the ground make counts them too, with the same code. It reads nothing more than before.

**Test.** `TestAnImagePastTheLimitIsFoundBeforeItIsUnpacked`.
