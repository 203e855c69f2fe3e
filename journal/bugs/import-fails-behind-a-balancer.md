# `import` of over 1 MB failed behind nginx

**Showed** to a tester of connectors.

**Cause.** The file was one request's body.

**Fix.** It is sent ahead in parts, as other large bodies are.

**Cost.** The replica holds the file on its disk until it is unpacked.

**Test.** `TestAFullOutboxDropsNothingAndIsEmptiedByCarriedMedia`, now through nginx and with larger files.
