# A file was read as something that it does not say

| Showed as | Cause | Fix | Test |
|---|---|---|---|
| `cut-zip-is-not-read-as-the-jar-inside`, `zip-without-its-directory-is-refused` | The zip package takes the last directory that it finds, and allows any bytes before that archive | The directory's offset must count from the file's start | `TestACutZipIsNotTakenForOneThatItStores` |
| `yaml-merge-key-is-replaced-not-mixed` | A merged value and the key that replaces it were decoded into one map | The first value of a key is the only one read | `TestAKeyReplacesAMergedOneWhole` |
| `image-of-another-owner-is-not-swapped-in` | A short name matched any image whose name ended with it | Only the registry may differ | `TestAShortNameFindsNoOtherOwnersImage` |
| An override's `resources` kept the app's other limit | They were merged, though the manual says replaced | They are replaced | `TestOverridesApplyInOrder` |

**Cost.** A file that relied on either mixing must now spell out the whole value, and a manifest must name an image's owner.
