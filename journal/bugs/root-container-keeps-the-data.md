# A root container left data that the next release could not read

**Showed as** `root-container-gives-the-data-back`.

**Cause.** Data changed hands only if its top directory had another owner, and root can leave files of any owner below an unchanged top. An image's volumes never changed hands, and a root hook gave nothing back.

**Fix.** A durable mark is made before a root container starts. While it is there, the next other user is given every file of the data and the volumes. A root hook gives them to the instance that still serves. A root release's own choice of owners is left alone.

**Cost.** One walk of the data after each root release. Owners that a root release chose are not restored if a plain one fails after it.

**Tests.** `internal/runtime/container/data_test.go`.
