# A stable address ended a subscription to datagrams after 30 seconds

**Found by** a tester of pipelines.

**How it showed.** An app subscribed once to a UDP feed, which stopped for good after 30 s.

**Cause.** A flow lasted 30 s from its client's last datagram. A full table also dropped the flow that had sent least recently, which is a subscriber's.

**Fix.** A flow lasts while its client's socket is open, which a bind to that address shows. A full table first drops a flow whose client has gone.

**Cost.** None.

**Test.** `TestASubscriberIsAnsweredForAsLongAsItListens`.
