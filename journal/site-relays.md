# A relay in front of a site

## The problem
With a relay of its own on each site's LAN, `day-small` was 1.47 times as late, although the windows were the same and the LAN takes a second. The same pairs were compared with and without the relays, and the pieces that crossed each window were listed.

## The cause
Two rules took a route's last hop for the window that can be missed. That hop was now the LAN, which never closes.

- **Yielding.** A job leaves an open contact to others if it can still arrive before its last window closes. With no such end, every job yielded everything, even one that fitted only the open window.
- **Replacing a chain.** Patches that wait at a relay are replaced by one only if the last window is crowded. A LAN never is, so old versions crossed one by one.

Both now use `contact.LastWindow`: the last hop that lasts under a day. Routes whose last hop is a pass are booked as before.

## What each gained
Means in minutes, with real costs. The two rows were played on different commits.

| Seeds | No relays | With relays | Yielding mended | Both mended |
|---|--:|--:|--:|--:|
| 95001 to 95006 | 20.7 | 36.0 (1.74) | 26.3 (1.27) | |
| 81001 to 81010 | 28.7 | | 35.2 (1.23) | 31.9 (1.11) |

Ten draws are good to about a tenth, so the remaining 1.11 was not traced.

## What failed
A booking presumes what past windows into a cluster have carried, and then leaves them out. Past windows into a relay are booked again, so those into a site's relay might count twice. Leaving them out too changed no draw's mean, of six, and was dropped.
