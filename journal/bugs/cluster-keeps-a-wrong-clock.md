# A cluster behind relays kept its wrong clock

**Showed** in the manual, as a limit, and was found by the review of the manual's admitted limits. Such a cluster kept its contacts by the relay's time, but dated its reports, and began staged
generations, by its own clock, even one that was a year out.

**Cause.** It hears the ground's time only from a relay, which may lie. Nothing that the ground signed told it the time.

**Fix.** While it follows a time that it does not trust, and no neighbour agrees with its own clock, its inventories ask the ground. The ground answers in the shipment, at most hourly,
with the time at which it had the question. That moment lies between the question and the answer, and a relay can only move those apart. If the answer rules out the own clock
and fits the borrowed one, the cluster trusts the borrowed one, as it does after a reset to 1970. That lasts until its clock steps, or it stops borrowing.

**Cost.** A shipment an hour for a cluster that doubts its clock, and nothing for the others. One new key in the inventory and one in the shipment, which 7496711 skips.
Once a cluster's clock is refuted, its relay can move its time.

**Tests.** `TestAClusterBehindARelayDatesItsReportsRightThoughItsClockIsFarOut`, `TestOnlyAGroundsTimeThatRulesOutTheOwnClockRefutesIt`, `TestAGroundWhoseClockAloneIsWrongRefutesNoCluster`,
`TestTheGroundTellsTheTimeHourlyToTheLeaderThatAsked`.

## On an idle link the question waited for an hour

**Found by** a tester of operators' work, whose wrong clock was not refuted until a deploy came. Only an inventory asks, and a contact that stays open brings one an hour. A cluster now sends one when it begins to follow another's clock, which costs one inventory (`TestAClusterAsksTheTimeAtOnceOnAnIdleLink`, `TestAUserIsToldWhenItsClockIsFirstDisputed`).

## Still open: an error smaller than the trip

A clock that is ahead by less than the question takes to reach the ground, or behind by less than the answer takes to come back, is kept. With six-hourly windows that is hours.
So is any error until a new leader's first answer, and in a cluster that has only gateways, which bring no clock to borrow.

The first cannot be mended while relays are untrusted. `TestAClusterBehindARelayLearnsTheTimeForItsReports` has a clock four minutes ahead and an honest relay, at which everything waits over an hour.
Take instead a right clock, and a relay that does and says everything four minutes late. The cluster sees the same bytes at the same readings of its clock, whatever the ground signs.
So a cluster that passes the test lets a relay move its time. The plan cannot tell the two apart, since windows do open late. Trusting a relay for errors of a few minutes was considered,
and would let it begin a staged generation early.
