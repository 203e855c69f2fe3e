# A secret was shipped, logged, or could be guessed

**Showed** to three testers at 4.0.

| What happened | Cause | Fix | Test |
|---|---|---|---|
| A release took one cluster's key to another | Only the targets' secrets were sought in it, and none by `send-ahead` | Every secret that the file names, and that this computer has, is sought | `TestAReleaseWithAnotherClustersSecretIsRefused` |
| A secret in a URL with `%2f` was logged | Only upper-case escapes were masked | Both are | `TestASecretIsMaskedAsOtherLanguagesEncodeIt` |
| A pull request's token could test guesses (K36) | Its values were compared as a deployer's are | The ground takes them as unread | `TestATokenForDryRunsNeedsNoSecret` |
| A committed private key was shipped as 0644 from umask 077 (K105) | Every file there has 0600, and one commit must be one release | A private key whose mode would be widened is refused by name | `TestACommittedPrivateKeyIsNotOpenedToAll` |

**Cost.** A preview by such a token cannot show a changed value. Only keys in PEM are recognised, and under umask 077 each small file is read once more.
