#!/usr/bin/env python3
"""A scheduled job does not run the same scheduled times again after its cluster's clock has gone back by over an hour.
The site is out of contact. With TRIGGER=0 the clock goes back by half an hour."""
import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / "lib"))
from rig import *

f, runs = Rig(speed=60), LOG.parent / 'runs'
app = write('job', {'src/run.sh': f'echo run >> {runs}\n', 'app.yaml': json.dumps({'kind': 'Job', 'metadata': {'name': 'job'}, 'spec': {
    'artifact': './src', 'command': ['sh', 'run.sh'], 'schedule': '*/5 * * * *', 'volumes': [{'host': str(LOG.parent)}]}})})
f.call('deploy', '-f', app / 'app.yaml', *DAVIS)
count = lambda: len((text(runs) or '').split())
need(until(count, 30), f.status)
f.off(RELAY)
time.sleep(85 * 60 / f.speed)
back, before = 80 if TRIGGER else 30, count()
f.off(*f.site)
for node in f.site:
    f.set_clock(node, minutes=-back)
f.on(*f.site)
time.sleep((back - 8) * 60 / f.speed)
finish(count() - before <= 1, f'the job had run {before} times; before the clock was back at its last run, it ran {count() - before} more')
