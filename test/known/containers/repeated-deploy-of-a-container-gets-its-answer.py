#!/usr/bin/env python3
"""A container's deploy that is repeated with its request id gets its first answer, also once no cluster has its label (P17).
With TRIGGER=0 the label stays."""
import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / 'lib'))
from common import *

from image import Image
f = Hand()
f.spec['clusters'][0]['labels'] = {'ring': 'canary'}
f.init()
f.install('ground')
need(until(lambda: f.call('clusters', check=False).returncode == 0, 60), 'the ground did not start')
write('web', {'web.tar': Image().docker(), 'app.yaml': json.dumps({'metadata': {'name': 'web'}, 'spec': {'runtime': 'container', 'artifact': 'web.tar'}})})
deploy = 'deploy', '-f', TMP / 'web/app.yaml', '-l', 'ring=canary', '--request-id', 'build-41'
need('generation 1' in f.call(*deploy).stdout, 'it was not saved')
f.spec['clusters'][0]['labels'] = {'ring': 'main' if TRIGGER else 'canary', 'zone': 'south'}
f.init()
f.call('fleet', 'apply', f.dir)
again = f.call(*deploy, check=False)
finish('generation 1' in again.stdout, f'the repeat exited {again.returncode}: {(again.stdout + again.stderr).splitlines()[0]}')
