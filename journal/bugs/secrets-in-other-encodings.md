# A secret was masked only as Go encodes it

**Showed** to the tester of clients and connectors. Logs reached the ground with a secret as Node's `encodeURIComponent`, Python's `quote` and `json.dumps`, and `base64` write it.

**Cause.** The mask listed the output of Go's encoders alone.

**Fix.** It lists the spellings of JavaScript, Python, PHP, Java, `base64` and `openssl` too. The tester of the fix found JavaScript's `URL` and JSON in JSON missing, which were added with Gson's and .NET's escapes. Those two, PHP's and Java's are written from knowledge of their rules, and were not run. Base64 of a longer text that only contains the secret, such as a Basic header, is still a change that cannot be found.

**Cost.** Each write of an app's log is searched for more texts: two or three more for a secret of letters and digits, and up to some twenty for another. That was not timed.

**Test.** `TestASecretIsMaskedAsOtherLanguagesEncodeIt`.
