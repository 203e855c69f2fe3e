"""Sites that share a carrier's rate, and another's budget."""
import random, time

from clients import deploy, settled
from fleet import SPEED, tool, until

RATE, BUDGET = 20_000, 12_000_000  # bytes in a fleet second, and in a month
FREE, PAID = '10.9.4', '10.9.5'


def share(fleet):
    """Gives each cluster a free bearer on one carrier, and a paid one on another."""
    fleet['carriers'] = [{'name': 'beam', 'rate': f'{RATE}B/s'}, {'name': 'plan', 'budget': f'{BUDGET}B/month'}]
    for n, cluster in enumerate(fleet['clusters'], 1):
        cluster['bearers'] = [{'name': 'free', 'via': f'{FREE}.{n}/32', 'carrier': 'beam'},
                              {'name': 'paid', 'via': f'{PAID}.{n}/32', 'standby': True, 'cost': '6/MB', 'carrier': 'plan'}]
        for network in (FREE, PAID):
            tool('ip', 'address', 'add', f'{network}.{n}/32', 'dev', 'lo')


def meters(f):
    """Counts the paid bytes, and those to the sites over the free carrier. Returns what reads the first."""
    spent = f.meter(f'{PAID}.0/24')
    tool('nft', '-f', '-', input=f'''table inet check {{
        chain beamed {{ counter; }}
        chain beam {{ type filter hook input priority -1; ip daddr {FREE}.0/24 jump beamed; }}
    }}''')
    return spent


def gauger(f):
    """Notes what the free carrier was given in every two seconds, and the most that its rate allows in the time that this may have been."""
    began, before = time.time(), f.counted('beamed')
    while not f.stop.wait(2):
        asked, count = time.time(), f.counted('beamed')
        f.log('beamed', bytes=count - before, allowed=RATE * SPEED * (time.time() - began + .25))
        began, before = asked, count


def spender(f, spent):
    """Sends all sites a large release, and then an urgent one while the free carrier is down."""
    r = random.Random(f'{f.seed} carriers')

    def to_all(app, size, *flags):
        generation = deploy(f, r, app, f.clusters, *flags, blob=r.randbytes(size), hook=None)
        until(lambda: generation and all(settled(f, app, cluster, generation) for cluster in f.clusters), 25, 1)
    while not f.stop.wait(r.uniform(2, 5)):
        to_all('wide', 3_000_000)
        with f.dropping([f'ip {end} {FREE}.0/24' for end in ('saddr', 'daddr')]):
            to_all('pressing', 1_800_000, '--priority', 'urgent')
        f.log('pooled', bytes=spent(), budget=BUDGET)
