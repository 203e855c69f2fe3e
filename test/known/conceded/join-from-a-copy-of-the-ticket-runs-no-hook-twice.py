#!/usr/bin/env python3
"""A new site that loses its disk, and joins again from a copy of its ticket, runs no hook twice. A refusal is right too. With TRIGGER=0 it joins with --again."""
import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / 'lib'))
from rig import *

f = Rig(1, 1, cluster('mawson', 4, 1), speed=1, relay=False)
davis = f.spec['clusters'].pop(0)
f.link()
f.up()
f.env['LODESTAR_SIGNING_KEY'] = str(f.dir / 'authority.key')
f.spec['clusters'].append(davis)
f.link()
write('.', {'fleet.yaml': json.dumps(f.spec | {'epoch': f.began}), 'contacts.ionrc': f.plan})
need(until(lambda: f.say('fleet', 'apply', TMP / 'fleet.yaml').returncode == 0, 60), 'the site was not added')
f.say('contacts', 'apply', TMP / 'contacts.ionrc', '--epoch', f.began)
ticket = f.call('ticket', 'davis').stdout
write('.', {'crew.ticket': ticket, 'copy.ticket': ticket})


def join(file, *flags):
    shutil.rmtree(TMP / 'joined', ignore_errors=True), shutil.rmtree(f.home(machine(0)), ignore_errors=True)
    done = f.say('join', TMP / file, '--as', 'controller,agent', '--out', TMP / 'joined', *flags)
    if done.returncode == 0:
        os.rename(TMP / 'joined/agent', f.home(machine(0)))
        f.start(machine(0))
    return done


need(join('crew.ticket').returncode == 0 or join('crew.ticket', '--new').returncode == 0, 'the site did not join')
f.site = [machine(0)]
f.runs('v0', name='other')
unmute = f.drop(f.site)  # the site hears, and its own words are slow to arrive
f.sent('v1', hook='')
need(until(noted, 60), f.status)
f.power_off(machine(0))
if (done := join('copy.ticket', *([] if TRIGGER else ['--again']))).returncode:
    finish(TRIGGER, f'refused: {done.stderr.strip()}')
until(lambda: len(noted()) > 1, 100)
unmute()
need(until(lambda: len(noted()) > 1 or 'failed' in f.status('db'), 90), f.status)
f.show()
finish(len(noted(kind='hook')) == 1, f'the runs of the hook (machine, generation, version): {noted(kind="hook")}')
