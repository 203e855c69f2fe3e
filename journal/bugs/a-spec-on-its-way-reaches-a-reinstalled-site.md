# A site that is reinstalled from 3.0 still loads a dump over live data

**Showed** to a tester of data, in two ways. The app was deployed while the site's computer was dead, or the site was behind a relay.

**Cause,** from reading. The ground holds back an app's intents only once it has heard the request for an epoch. One that was posted before goes out as the link opens. A relay keeps a confirmed one until a later notice cuts it off.

**Fix.** None: it is open. It needs a form of intent that 3.0 cannot read, like `Intent.Guard` for 2.0. There was no time to try that.

**Test.** `reinstalls/deploy-to-a-dead-site-loads-no-dump-over-its-volume` and `reinstalls/site-behind-a-relay-loads-no-dump-over-its-volume` in `test/known`, which are expected to fail.
