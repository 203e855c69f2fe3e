# A revert left an app at zero pods, and called it healthy

**Found by** a tester of clients and connectors.

**How it showed.** A `pre-upgrade` hook scaled the app down, and the migration failed.

**Cause.** The failed version had applied nothing, so every object still had the good version's stamp.

**Fix.** A revert also applies each object that differs from its manifest.

**Cost.** A count that no manifest gives is not brought back.

**Test.** `TestWhatChartsDo`: `stopped`.
