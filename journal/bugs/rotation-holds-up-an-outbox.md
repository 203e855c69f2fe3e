# A rotation held up an outbox for 40 minutes of open links

**Showed** to the tester of keys at 4.0.

**Cause.** A part is signed once. Neighbours that knew the new key accepted such parts and dropped them, and the sender waited until they were overdue.

**Fix.** When its site has a new key, the leader sends again every part of a crate or a fetched file that no receipt has shown.

**Cost.** A part that had arrived, and whose receipt was on its way, crosses twice. Pages of the logbook still wait until they are overdue.

**Test.** `TestPartsThatAnEarlierKeySignedAreSentAgainAtOnce`.
