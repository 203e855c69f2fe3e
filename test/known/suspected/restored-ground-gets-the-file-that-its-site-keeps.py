#!/usr/bin/env python3
"""A box's newest file, which its site still keeps, comes home again to a ground that was restored from an earlier backup.
Three files come home, and the backup is from after the first. A replica at the site can still be restored from the third.
With TRIGGER=0 the backup is from after the third."""
import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / "lib"))
from rig import *

f, days = Rig(), ['day-1', 'day-2', 'day-3']
f.runs(name='weather', outbox={'readings': {}})
for day in days:
    f.put('weather/readings', day, day)
    f.comes_home('weather/readings', day)
    if day == ('day-1' if TRIGGER else 'day-3'):
        f.call('backup', TMP / 'ground.bak')
time.sleep(5)
f.restore(TMP / 'ground.bak')
f.runs(name='reader', script='exec sleep 3600', stateful=True, restore={'from': 'weather/readings', 'command': ['cp', '$(LODESTAR_RESTORE)', '$(LODESTAR_DATA)/rows']})
need(text(f.data('reader') / 'rows') == 'day-3', 'the site does not keep the newest file')
until(lambda: 'day-3' in f.listed('weather/readings'), 60)
f.say('outbox')
f.show()
home = f.listed('weather/readings')
finish('day-3' in home, f'{days} had come home, and the site still has day-3; the restored ground is in contact, and lists {home}')
