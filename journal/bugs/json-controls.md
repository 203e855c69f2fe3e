# JSON output could drive a terminal

**Showed as** `json-output-drives-no-terminal`.

**Cause.** JSON escapes only the controls below U+0020. C1 controls and direction marks, from an app's log, were printed raw.

**Fix.** `-o json` escapes whatever text output does, in `status --watch` too. The values that a parser reads are the same, so it cost nothing.

**Test.** `TestJSONDrivesNoTerminalAndKeepsItsMeaning`.
