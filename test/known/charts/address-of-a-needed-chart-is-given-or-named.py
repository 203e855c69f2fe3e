#!/usr/bin/env python3
"""An app that uses $(LODESTAR_SERVICE_DB), where db is a Kubernetes app that it needs, gets an address, or is told that there is none.
With TRIGGER=0 db is a process."""
import pathlib, sys; sys.dont_write_bytecode = True; sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / 'lib'))
from tenant import *

with tenant() as kube:
    (kube.deploy('db', workload('1')) if TRIGGER else deploy(kube.up, 'db', {'a/run': '#!/bin/sh\nexec sleep 999'}, artifact='a', command=['./run'])).must()
    board = write('board', {'.keep': ''})
    board.chmod(0o777)
    outcome = deploy(kube.up, 'web', {'a/run': f'#!/bin/sh\necho "$URL" >{board}/url; exec sleep 999'},
                     artifact='a', command=['./run'], needs={'db': 1}, env={'URL': 'postgres://$(LODESTAR_SERVICE_DB)/shop'})
    url = (board / 'url').read_text().strip() if outcome.ok else None
    finish(url != 'postgres:///shop' or bool(re.search('LODESTAR_SERVICE|address', f'{outcome.said} {outcome}')), f'{outcome}, with URL={url}')
