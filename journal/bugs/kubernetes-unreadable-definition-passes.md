# A custom object with no status was ready if its definition could not be read

**Found by** a tester of clients and connectors.

**How it showed.** With the rights that the manual lists, an object that no operator saw was `running`.

**Cause.** An unreadable definition counted as one with no `Ready` column.

**Fix.** The agent then reads the object as a table, which shows the columns.

**Cost.** None.

**Test.** `TestAnAccountWithFewRights`: `column`.
