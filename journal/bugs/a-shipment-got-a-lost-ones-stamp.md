# A new shipment got a lost one's stamp, and was never delivered

**Found by** reading the fix for seed 50003885. It takes two ground disks that are lost at once.

**Cause.** The site kept the lost shipment, and stored the new one's pieces as unasked. Its inventory then had the right stamp and every patch, which the ground took for a confirmation.

**Fix.** An inventory that lists anything unasked also has a sum of what its shipment asks for. If that is not the ground's, the shipment goes again under a new stamp.

A site that runs 3.0 sends no sum. So a shipment also goes again, once, if its answer is due and the site has a whole patch that it has not built.

**Cost.** 12 bytes in such an inventory. One more shipment to a site whose release waits for a further patch.

**Test.** `TestAShipmentWithTheStampOfALostOneIsSentAgain`.
