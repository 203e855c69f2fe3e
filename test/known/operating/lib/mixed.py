"""A fleet that was installed with an earlier package, and is upgraded and taken back over its links."""
import pathlib, sys
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[2] / 'sites/lib'))
from crew import *

THREE = os.environ.get('LODESTAR_THREE')
need(THREE, '$LODESTAR_THREE names no build of 3.0')


def log(name, what):
    return f'echo {what} >> {journal(name)}'


class Mixed(Site):
    def __init__(self, *clusters, package=THREE, **kw):
        super().__init__(*clusters, package=package, **kw)
        self.key = ('--key', self.dir / 'authority.key')

    def program(self, node):
        with contextlib.suppress(OSError, KeyError):
            size = os.path.getsize(f'/proc/{self.running[node].pid}/exe')
            return next((p for p in (NEW, THREE, OLD) if p and os.path.getsize(p) == size), None)

    def runs(self, program, sites):
        return all(self.program(n) == program for n in list(self.running) if any(s in n.split('/') for s in sites))

    def upgrade(self, *sites, program=NEW, seconds=90):
        file = self.upgrade_file(program, folder=f'upgrade-{os.path.getsize(program)}')
        need(until(lambda: self.call('deploy', '-f', file, *(() if self.cli == OLD else self.key), '--cluster', ','.join(sites), check=False).returncode == 0, 20), 'the upgrade was refused')
        need(self.settle('lodestar', '--cluster', ','.join(sites), seconds=seconds) and until(lambda: self.runs(program, sites), 30), 'no upgrade: ' + self.out('status', 'lodestar'))
        note('upgraded', *sites)

    def reinstall(self, *nodes):
        """docs/install.md, "To replace a computer"."""
        self.power_off(*[n for n in nodes if n in self.running])
        for node in nodes:
            self.copy(node)
            self.start(node)
