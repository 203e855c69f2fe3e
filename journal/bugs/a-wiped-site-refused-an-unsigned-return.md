# A wiped site refused an unsigned return to a program

**Showed** to a tester of upgrades. The site stayed on its installed package.

**Cause.** The ground asked for no signature, since the site had run that program. The site's own record of that went with its disk.

**Fix.** The generation carries the signature that the program had then.

**Cost.** It still has none if the settings differ from the signed ones.

**Test.** `TestAnUnsignedReturnToAProgramCarriesItsEarlierSignature`.
