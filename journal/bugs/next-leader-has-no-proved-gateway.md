# A new leader sent nothing to a gateway that the last had proved

**Found by** a tester, as a lead. A gateway that calls a minute late makes the leader give way. If that contact leads only away from the site, no proof can come, so the next leader lets the window pass. A test of two replicas' links showed it for any change of leader.

**Cause.** The address of the last proof was only in the memory of the replica that had been called.

**Fix.** The replicas tell each other that address when it changes, and as each session begins. Keeping the lead was rejected: the leader may really be one that the gateway cannot call.

**Cost.** A channel on the site's LAN, which 7496711 ignores. The address is not stored, so it is lost if all the replicas restart together.

**Test.** `TestTheNextLeaderServesTheAddressThatTheLastSawProved`.
