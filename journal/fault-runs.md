# Runs of the independent check

Made by someone who wrote none of the product, against [the list of promises](promises.md). The machine was shared, with a load of 70 to 300 on 32 cores, so timings mean little.

## The fault run

| Commit | Seed | Profiles | Operations, faults | Broken |
|---|---|---|---|---|
| a183a37 | 532369 | The first 13 | 10,228, 1,243 | P22, P34, P36, P37, P53 |
| a183a37 | 662723 | `retirements`, `regrets`, `lame-ground`, `lame-cluster` | 2,456, 258 | P22, P71, P72, P73 |
| a183a37 | 193786 | `errors` | 940, 90 | P9 |
| ddf2e50 | 860728 | Eight | 8,948, 1,357 | P9, P22 |
| 9b33a0f | 943895 | `standbys` | 882, 202 | P54 |
