#!/usr/bin/env python3
"""`apply --prune` removes no app of another repository that was checked out at the same path, and has one file in common.
Neither gives `--set`. A refusal is right too. With TRIGGER=0 they have no file in common."""
import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / "lib"))
from rig import *

f, checkout = Rig(), TMP / 'workspace'


def apply(*names):
    shutil.rmtree(checkout, ignore_errors=True)
    for name in names:
        shutil.copytree(f.file(name=name, targets={'clusters': ['davis']}).parent, checkout / name)
    return f.say('apply', '-f', checkout, '--prune')


need(apply('exporter', 'radar').returncode == 0 and f.wait('radar') == 0, f.status)
apply('exporter' if TRIGGER else 'probe', 'galley')
f.wait('radar')
f.show()
state = f.json('status', 'radar')[0]['observed']['state']
finish(state == 'running', f"after the other repository's apply, radar is {state}")
