"""What the cases share. A case runs in the project's checkout, exits 0 when Lodestar is right, and prints what it saw last."""
import atexit, contextlib, json, os, pathlib, shutil, signal, subprocess, sys, tempfile, time

sys.dont_write_bytecode = True
NEAR = pathlib.Path(__file__).resolve().parent / 'near'  # two clusters behind one relay, always in contact
TMP = pathlib.Path(tempfile.mkdtemp(prefix='case-'))
TMP.chmod(0o755)
atexit.register(shutil.rmtree, TMP, ignore_errors=True)
signal.signal(signal.SIGTERM, lambda *_: sys.exit('stopped before it finished'))


def finish(ok, seen):
    print(seen)
    sys.exit(0 if ok else 1)


def run(*argv, check=True, **kw):
    done = subprocess.run([a if isinstance(a, bytes) else str(a) for a in argv], capture_output=True, text=True, errors='replace', **kw)
    if check and done.returncode:
        last = (done.stderr or done.stdout).strip().splitlines()[-1:]
        finish(False, f'{pathlib.Path(str(argv[0])).name} {" ".join(map(str, argv[1:3]))} exited {done.returncode}: {"".join(last)}')
    return done


def binary():
    """$LODESTAR, or a build of the checkout."""
    if 'LODESTAR' not in os.environ:
        run('go', 'build', '-o', TMP / 'lodestar', './cmd/lodestar')
        os.environ['LODESTAR'] = str(TMP / 'lodestar')
    return os.environ['LODESTAR']


def until(check, seconds):
    """The first true answer of check, or its last answer when the time is up."""
    end = time.time() + seconds
    while not (answer := check()) and time.time() < end:
        time.sleep(.5)
    return answer


def write(folder, files):
    """Writes {relative path: text or bytes} under TMP/folder; a file that starts with #! is executable."""
    for name, content in files.items():
        path, data = TMP / folder / name, content.encode() if isinstance(content, str) else content
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(data)
        path.chmod(0o755 if data.startswith(b'#!') else 0o644)
    return TMP / folder


class Fleet:
    """A running `lab up`, driven as an operator would."""

    def __init__(self, folder):
        self.folder, self.restarted = folder, []
        exported = run('bash', '-c', 'set -a; . "$0"; env -0', folder / 'env').stdout
        self.env = dict(pair.split('=', 1) for pair in exported.split('\0') if pair)
        self.nodes = {n['target']: n for n in json.loads((folder / 'nodes.json').read_text())}

    def call(self, *args, env=None, **kw):
        return run(binary(), *args, env=self.env | (env or {}), **kw)

    def json(self, *args):
        return json.loads(self.call(*args, '-o', 'json').stdout)

    def settle(self, app, generation, *targets, seconds=180):
        """Waits for a generation, and returns the exit code of `wait`."""
        return self.call('wait', app, '--generation', generation, *targets, '--timeout', f'{seconds}s', check=False).returncode

    def kill(self, target):
        os.kill(self.nodes[target]['pid'], signal.SIGKILL)
        time.sleep(.5)

    def start(self, target):
        process = subprocess.Popen(self.nodes[target]['argv'], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        self.nodes[target]['pid'] = process.pid
        self.restarted.append(process)


@contextlib.contextmanager
def fleet(*flags, scenario=NEAR, speed=20):
    folder, up = pathlib.Path(tempfile.mkdtemp(dir=TMP, prefix='f')), None
    folder.chmod(0o755)
    argv = [binary(), 'lab', 'up', scenario, '--dir', folder / 'up', '--speed', speed, *flags]
    lab = subprocess.Popen(list(map(str, argv)), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        if not until(lambda: (folder / 'up/env').exists() and (folder / 'up/nodes.json').exists(), 60):
            finish(False, 'lab up was not ready in 60 s')
        up = Fleet(folder / 'up')
        yield up
    finally:
        for process in up.restarted if up else []:
            process.kill()
        lab.send_signal(signal.SIGINT)
        lab.wait(60)
