#!/usr/bin/env python3
"""A file that a machine hands over again, after its disk was put back from an image, counts once towards `keep`.
The box keeps four. Two files are home, and two more lie in the folder when the machine is shut down and imaged. All four must stay.
With TRIGGER=0 the machine only restarts."""
import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / "lib"))
from rig import *

f, BOX = Rig(), 'db/readings'
f.runs(outbox={'readings': {'keep': 4}})
for day in 'day-1', 'day-2':
    f.put(BOX, day, day)
    f.comes_home(BOX, day)
f.off(M[0])
for day in 'day-3', 'day-4':  # as the app does when it is told to stop
    f.put(BOX, day, day, taken=False)
run('cp', '-a', f.home(M[0]) / 'data', f'{f.home(M[0])}.image')
f.on(M[0])
need(until(lambda: len(f.listed(BOX)) == 4, 40), 'the files did not come home')
time.sleep(5)
f.off(M[0])
if TRIGGER:
    f.put_back(M[0])
f.on(M[0])
need(until(lambda: len(starts()) > 2 and not list(f.folder(BOX).glob('day*')), 60), f.status)
until(lambda: len(f.listed(BOX)) < 4, 20)
f.say('outbox')
finish(len(f.listed(BOX)) == 4, f'keep is 4, and four files were ever written; the ground lists {f.listed(BOX)}')
