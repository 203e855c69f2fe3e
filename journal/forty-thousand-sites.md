# Forty thousand sites, and a million rows

[Twenty thousand sites](twenty-thousand-sites.md) held on one ground, with the leader's loop as the wall. This is the next step.

## The question for more computers

Three replicas of a million rows and the stand-in do not fit in one computer's 64 GB. On five shared cores the stand-in alone takes two, and a run of 5,000 sites is already short of processor. So what do three replicas of eight cores do with 40,000 sites of 25 apps: how much memory do they take, where does the leader's loop spend a release to all, and what does urgent work wait for? Four computers are the fewest that can say.
