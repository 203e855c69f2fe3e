# `convert` wrote private keys, and passwords inside values, to `env`

**Found** by a tester of the fixes to `convert`.

**Showed.** A key in PEM, `app:pw@tcp(db)`, a URL whose password has a slash, `keyStorePassword=`, `?token=`, a password in JSON and `NEO4J_AUTH` all stayed in the app file, with no note.

**Cause.** Only `password=` as a word, and a plain URL's password, counted inside a value.

**Fix.** Each of those shapes makes the value a secret. It remains a guess, so read what `convert` writes.

**Test.** `TestAPasswordOrAKeyInsideAValueMakesItSecret`.
