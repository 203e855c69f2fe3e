# Metrics behind a redirect were read as an empty page

**Found by** a tester who tried bugs that other projects had reported. `/metrics` redirected to `/metrics/`, and a bad release was not reverted.

**Cause.** A scrape used the health check's client, for which a redirect is success.

**Fix.** A scrape follows redirects within the instance. One that leads elsewhere fails it, and status says so.

**Cost.** None.

**Tests.** `TestAScrapeFollowsRedirectsOnlyWithinItsInstance`.
