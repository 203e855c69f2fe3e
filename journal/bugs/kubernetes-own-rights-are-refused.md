# A release that brought its own rights was refused as forbidden

**Showed** to a tester of the runtimes, with no fault. An earlier fix caused it.

**Cause.** The dry run before the first write took a missing right for final.

**Fix.** It is not final while the release has yet to apply the object's Namespace, or a binding for an account that is not its own. The write then waits a little for the server's cache of rights.

**Cost.** Such an object can still be refused after a pre-upgrade hook has run.

**Test.** `TestWhatJobsAndAppsHaveWritten/own-rights`.

**Its tester** showed that any outsider's binding excused any object, and that a Service came before the binding. Now the role must allow writes of that kind, and such roles and bindings are applied first. The same test shows both.
