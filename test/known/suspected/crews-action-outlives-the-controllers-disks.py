#!/usr/bin/env python3
"""What the crew did out of contact reaches the audit log or the logbook, or a gap is shown, even if the controllers lose their disks before the next contact.
The crew holds the site and releases it. The three machines keep their disks. With TRIGGER=0 the controllers only restart."""
import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / "lib"))
from rig import *

f = Rig(machines=3)
f.runs()
controllers = f.nodes('cluster/davis/controller')
f.off(RELAY)
need(f.crew(controllers[0], 'hold', '-m', 'docking').returncode == 0 and f.crew(controllers[0], 'release').returncode == 0, 'no hold')
time.sleep(5)
f.off(*controllers)
if TRIGGER:
    f.wipe(*controllers)
f.on(*controllers, RELAY)
need(f.send(name='other').returncode == 0 and f.wait('other', 150) == 0, f.status)
audited = until(lambda: 'docking' in f.call('audit').stdout, 20)
f.say('audit')
events = f.say('events', *DAVIS).stdout
gap = any(event['kind'] == 'gap' for event in f.json('events', *DAVIS)[0]['events'])
finish(audited or 'docking' in events or gap, f'the hold is in the audit log: {audited}; in the logbook: {"docking" in events}; a gap is shown: {gap}')
