#!/usr/bin/env python3
"""A restored ground saves no routine deploy that takes a cluster past its quota before that has reported. With TRIGGER=0 the backup has the large releases."""
import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / 'lib'))
from rig import *

f = Rig(site={'quota': '20MB'}).up()
f.runs('v1', name='hello')
f.call('backup', TMP / 'early.bak')
for n in range(1, 8):  # each needs as much again to be received
    f.runs('v1', name=f'maps{n}', blob=19_900_000 >> n)
f.call('backup', TMP / 'late.bak')
f.cut()
need(f.restore(TMP / ('early.bak' if TRIGGER else 'late.bak')), 'no vouching')
if (done := f.send('v1', name='stars', blob=480_000)).returncode:
    finish(done.returncode == 3, f'refused: {done.stderr.strip()}')
f.mend()
ran = f.settle('stars')
time.sleep(3)
f.show(('clusters',))
held = sum(p.stat().st_size for p in f.home(machine(0)).rglob('blob') if p.is_file())
finish(held <= 20e6, f'a routine deploy was saved, and ran: {ran}; the quota is 20 MB, and the machine has {held / 1e6:.2f} MB of releases')
