# The logbook lost what waited in one process: a request for detail, extremes, a count and last words

**Found** by a tester (`connectors/detail-outlasts-a-change-of-leader`), and by reading (K8).

**Showed.** `events --detail` between two contacts brought nothing if the ground's leader changed. A site's new leader forgot the hourly extremes that waited for their turn, so most of 100 spikes never came, and the count of unsent lines. An exit on a full disk had no last words, and nothing said so.

**Cause.** Each was only in one process's memory.

**Fix.** Every ground replica stores a request for detail, they hand those to each other on each connection, and each new leader posts them. A site's new leader works out the waiting extremes from its shelf, which also covers the hour before a long outage. The count is stored before the machines are told to forget those lines. A shim keeps the end of what the disk refused, and hands it to the agent with the outcome. If the agent has restarted too, the event says that output may be missing.

A tester then lost a request at the other end. A restarted controller was handed the stored notice just before its binder was told that it leads, and dropped it. It now keeps that.

**Cost.** No site confirms a request, so a new leader of the ground repeats each for 30 days, at one small notice for each site. A site's new leader reads 50 hours of its shelf once. The count is on one disk only.

**Tests.** `TestRequestsForDetailOutlastEachOtherAndTheGroundsLeaders`, `TestSpikesThatWaitForTheirTurnOutlastTheSitesLeader`, `TestTheCountOfUnsentLinesOutlastsTheLeadersProcess` and `TestTheLastWordsOfAnInstanceOutlastAFullDisk`.
