"""A site that was upgraded from 3.0 over its link, with a database on a host volume that is newer than its dump."""
from mixed import *


class Shop(Mixed):
    def open(self):
        self.packages = {f'ground/{n}': NEW for n in range(3)}
        self.up()
        self.cli = NEW
        self.upgrade('davis')
        self.volume = write('volume', {'rows': 'monday\n'})
        self.volume.chmod(0o777), (self.volume / 'rows').chmod(0o666)
        two = self.spec['clusters'][0]['machines'] == 2
        if two:
            self.must(machine(0), 'drain', '1')
        self.db()
        need(self.settle('db'), 'db does not run')
        if two:
            self.must(machine(0), 'enlist', '1')
        self.put('db/dumps', 'monday', 'monday\n')
        need(until(lambda: self.listed('db/dumps'), 20), 'the dump did not come home')
        (self.volume / 'rows').write_text('monday\ntuesday\n')
        return self

    def db(self, *flags, script=None, **more):
        self.ship('db', script or log('db', 'start') + '; touch $LODESTAR_DATA/x; exec sleep 3000', *flags, stateful=True, volumes=[{'host': str(self.volume)}],
                  outbox={'dumps': {}}, restore={'from': 'db/dumps', 'command': ['cp', '$(LODESTAR_RESTORE)', f'{self.volume}/rows']}, **more)

    def rows(self):
        return text(self.volume / 'rows').split()

    def lose_system_disk(self):
        self.reinstall(machine(0), *[n for n in self.running if '/controller/' in n])

    def comes_back(self, seconds=70):
        """Whether db starts, or asks a person about its data."""
        back = until(lambda: len(seen('db')) > 1 or 'data-in-doubt' in self.out('alerts'), seconds)
        self.say('status'), self.say('alerts')
        return back
