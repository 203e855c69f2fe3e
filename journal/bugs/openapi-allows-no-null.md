# Answers had nulls that the OpenAPI file did not allow

**Showed** to a tester of connectors.

**Cause.** The library marks no pointer to a struct as nullable.

**Fix.** Each such field that is not omitted is described as the object or null.

**Cost.** None.

**Test.** `TestTheOpenAPIFileAllowsTheNullsOfAnswers`.
