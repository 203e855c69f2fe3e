#!/usr/bin/env python3
"""A site that is reinstalled from 3.0 loads no dump over its volume, also if the app was deployed while the computer was dead. With TRIGGER=0 that deploy comes before its death."""
import pathlib, sys; sys.dont_write_bytecode = True; HERE = pathlib.Path(__file__).resolve().parent; sys.path[:0] = [str(HERE / "lib"), str(HERE.parent)]
from reinstalled import *

f = Shop(cluster(controllers=1, machines=2), relay=False).open()
if TRIGGER:
    f.power_off(machine(0))
f.db(rollout={'minHealthy': '2s'})
need(f.settle('db', seconds=3 if TRIGGER else 30) != TRIGGER, 'the deploy')
f.lose_system_disk()
need(f.comes_back(), 'db neither started nor asked')
finish('tuesday' in f.rows(), f'the volume has {f.rows()}')
