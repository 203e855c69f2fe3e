#!/usr/bin/env python3
"""A machine that has told a rebuilt site that it has no run holds up no job when it is later off, and the controller restarts. TRIGGER=0: the controller does not restart."""
import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / 'lib'))
from rig import *
f = Rig(1, 3).up()
at = f.now(minutes=36)
f.runs('v1', script='true', kind='Job', schedule=f'{at.minute} {at.hour} * * *', timeout='10m')
f.new_disk(machine(0), machine(1), machine(2))
f.sent('w1', name='web', replicas=3)
need(until(lambda: len(noted('web')) == 3, 85), f.status)  # the record is rebuilt, and every machine works for it
time.sleep(4)
f.crew(machine(0), 'status')
f.shutdown(machine(2))
if TRIGGER:
    f.restart(machine(0))
need(f.now() < at and not noted(), f'too slow {noted()}')
until(lambda: noted() or f.now() > at + datetime.timedelta(minutes=10), 150)
f.show()
finish(bool(noted()), f'runs {noted()}; {f.status("db")}')
