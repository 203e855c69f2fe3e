#!/usr/bin/env python3
"""A fetched file, which the ground keeps for seven days, outlives a few minutes in which the ground's clocks are eight days ahead.
With TRIGGER=0 the replicas only restart."""
import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / "lib"))
from rig import *

f = Rig()
f.runs(script='echo evidence > "$LODESTAR_DATA/core"; exec sleep 3600')
f.say('fetch', 'db', *DAVIS, 'core', '--out', TMP / 'first', '--timeout', '60s')
need(text(TMP / 'first/core') == 'evidence', 'the file was not fetched')
f.say('requests')
for days in 8 if TRIGGER else 0, 0:
    f.stop(*GROUND)
    for node in GROUND:
        f.set_clock(node, days=days)
    f.on(*GROUND)
    need(until(lambda: f.call('clusters', check=False).returncode == 0, 40), 'the ground did not start')
    time.sleep(6)
f.say('requests', '1')
done = f.say('requests', '1', '--out', TMP / 'again', '--timeout', '20s')
finish(text(TMP / 'again/core') == 'evidence', f'with the clocks right again, the download exited with {done.returncode}: {done.stderr.strip()}')
