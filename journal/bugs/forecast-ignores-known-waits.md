# A forecast ignored what the ground knew

**Showed as** `rollback-behind-a-staged-required-deploy`, `no-forecast-for-what-is-known-to-wait` and `carried-release-is-due-with-its-file`. In `far-future-time-is-harmless`, a forecast in the year 10000 could not be encoded, and took `status` from everyone.

**Cause.** A forecast knew only the links and the step's own time.

**Fix.** `obstacleOf` finds the longest known wait: a hold, a decision, a required generation, a needed app or carried media. The forecast is no earlier than its end, or absent if that is unknown, and the answer names it in `waits`. Every derived time is clamped.

**Cost.** A forecast for an app with `needs` also works out those apps' forecasts. It does not add the time that earlier required generations take to roll out.

**Tests.** `TestAForecastAllowsForWhatIsKnownToHoldAGenerationBack`, `TestADeployAfterAJourneyIsNotSaidToWaitForItsMedia`, `TestAForecastPastTheLastYearCanBeShown`.
