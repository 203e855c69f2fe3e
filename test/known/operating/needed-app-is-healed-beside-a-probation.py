#!/usr/bin/env python3
"""An app whose machine dies is replaced on a free one, or else the probation that keeps that machine's port ends. WHAT=gpu keeps a device instead. With TRIGGER=0 the app on probation does not need the other."""
import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / "lib"))
from ops import *

class Offering(Mixed):
    def copy(self, node, *names, **kw):
        super().copy(node, *names, **kw)
        if '/machine/' in node:
            with open(self.config(node), 'a') as out:
                out.write('resources: {gpu: [0]}\n')

f = Offering(cluster(machines=3), package=NEW, relay=False).up()
scarce = {'resources': {'gpu': 1}} if os.environ.get('WHAT') == 'gpu' else {'port': 26080}
scarce |= {'health': {'exec': ['true']}}
script = lambda name: log(name, '$LODESTAR_MACHINE') + '; exec sleep 3000'
f.must_ship('api', script('api'), **scarce)
uses = {'needs': {'api': 1}} if TRIGGER else {}
f.must_ship('web', script('web'), replicas=2, **scarce, **uses)
f.ship('web', '# 2\n' + script('web'), replicas=1, rollout={'minHealthy': '1s', 'probation': '10m'}, **scarce, **uses)
need(until(lambda: 'probation' in f.out('status', 'web') and len(seen('web')) == 3, 30), f.out('status'))
time.sleep(3)
f.power_off(machine(int(seen('api')[0])))
healed = until(lambda: len(seen('api')) > 1, 180)  # an hour of the fleet's, and six probations
f.say('status'), f.say('alerts')
finish(healed, f'api has started on machines {seen("api")}')
