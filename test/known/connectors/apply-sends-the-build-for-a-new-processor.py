#!/usr/bin/env python3
"""Once a cluster has a machine of another processor, `apply` sends the registry's build for that too.

The image has amd64 and arm64. The arm64 machine, which is emulated and is the one that the app asks for, is switched on after the first `apply`.
`deploy --dry-run` then says which release the file stands for. TRIGGER=0 switches it on before."""
import pathlib, sys
sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / 'lib'))
from common import *

sys.path[:0] = [str(pathlib.Path(__file__).resolve().parents[1] / folder) for folder in ('', 'connectors/lib')]
from registry import Image, Registry

emulator, arm64 = need(shutil.which('qemu-aarch64-static'), 'no qemu-aarch64-static'), os.environ.get('LODESTAR_ARM64')
if not arm64:
    run('go', 'build', '-o', arm64 := TMP / 'arm64', './cmd/lodestar', env=os.environ | {'GOARCH': 'arm64', 'CGO_ENABLED': '0'})
registry = Registry()
registry.document('team/web', '1', 'index', manifests=[registry.push('team/web', None, Image(platform={'os': 'linux', 'architecture': a})) for a in ('amd64', 'arm64')])
repo = write('repo', {'web.yaml': json.dumps({'metadata': {'name': 'web'}, 'spec': {
    'runtime': 'container', 'artifact': f'docker://{registry.host}/team/web:1', 'machines': {'camera': 'yes'}, 'targets': {'clusters': ['davis']}}})})
fleet = Hand(speed=1, clusters=[{'name': 'davis', 'node': 3, 'machines': 2, 'quota': '1GB', 'addresses': hosts(30)}])
fleet.init()
arm = next(node for node in fleet.nodes() if node.endswith('machine/1'))
for node in fleet.nodes():
    fleet.copy(node)
    node == arm or fleet.start(node)
reports = lambda names: need(until(lambda: names in fleet.call('clusters', check=False).stdout, 100), f'{names} was not reported')


def switch_on():
    with open(fleet.home(arm) / 'node.yaml', 'a') as settings:
        settings.write('labels: {camera: "yes"}\n')
    fleet.running[arm] = subprocess.Popen([emulator, arm64, 'agent', '--config', fleet.home(arm) / 'node.yaml'], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    reports('amd64,arm64')


reports('amd64') if TRIGGER else switch_on()
fleet.call('apply', '-f', repo, '--set', 'web')
if TRIGGER:
    switch_on()
    fleet.call('wait', 'web', '--timeout', '30s', check=False)
again = fleet.json('apply', '-f', repo, '--set', 'web')[0]['action']
row, meant = fleet.json('status', 'web')[0], fleet.json('deploy', '-f', repo / 'web.yaml', '--dry-run')['release']
finish(row['desired']['release'] == meant, f'the second apply says {again}; the file stands for release {meant[:12]}, and {row["desired"]["release"][:12]} is wanted; '
       f'status says {row["verdict"]["state"]}: {(row["observed"] or {}).get("reason")}')
