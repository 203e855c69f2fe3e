# A CSV plan was misread without a word

**Found by** a tester of the operator's tools.

**How it showed.** `2.048 kbit/s` between semicolons was saved as 256 B/s. Ditto marks in a column of notes dropped every second contact.

**Cause.** A number with a unit skipped the check for separators. Two ditto marks made one quoted cell of the row between them.

**Fix.** Both are refused, with the line.

**Cost.** Where commas do not separate the cells, a number with a unit cannot have exactly three decimals.

**Test.** `TestAMistakeInACSVPlanIsNamed`.
