# After a cluster's full disks were cleared, a deploy waited for the next inventory

**Showed** to a tester of small sites with one controller. For three it was read, and then shown in a test of the channel.

**Cause.** A leader's refusal was ignored, since another controller might have kept the piece.

**Fix.** Two minutes after the last refusal, the pieces that nobody has confirmed are sent again.

**Cost.** While all three are full, an unmetered link repeats the release every two minutes.

**Test.** `TestAPieceThatAClusterRefusesIsSentAgain`.
