"""An app that counts the bytes of each stream, and a job that writes to its stable address. Files in BOARD steer both."""
import pathlib, sys
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[2]))
from apps import *

TRIGGER = os.environ.get('TRIGGER') != '0'
BOARD = write('board', {'.keep': ''})
BOARD.chmod(0o777)
HEAD = f'''#!/usr/bin/python3
import os, socket, time
has = lambda name: os.path.exists("{BOARD}/" + name)
def say(name, text=""):
    with open("{BOARD}/" + name, "a") as file: file.write(text)
def await_(name):
    while not has(name): time.sleep(.05)
'''
SINK = HEAD + '''
while True:
    while has("down"): time.sleep(.05)
    with socket.create_server(("", int(os.environ["PORT"]))) as server:
        server.settimeout(.1)
        while not has("down"):
            try: client, size = server.accept()[0], 0
            except OSError: continue
            while data := client.recv(4096):
                size += len(data)
                while has("slow"): time.sleep(.05)
            say("got", f"{size} ")
'''
JOB = HEAD + '''
def send(size):
    host, port = os.environ["LODESTAR_SERVICE_SINK"].split(":")
    with socket.create_connection((host, int(port))) as stream: stream.sendall(bytes(size))
say("begun"); await_("go")
'''


def await_file(name):
    if not until((BOARD / name).exists, 30):
        finish(False, f'the case could not be set up: the job never said {name}')


def start(up, script):
    deploy(up, 'sink', {'a/run': SINK}, artifact='a', command=['./run'], health={'tcp': True}).must()
    spec = dict(artifact='a', command=['./run'], needs={'sink': 1}, timeout='1h')
    folder = write('job', {'a/run': JOB + script, 'app.yaml': json.dumps({'kind': 'Job', 'metadata': {'name': 'upload'}, 'spec': spec})})
    up.call('deploy', '-f', folder / 'app.yaml', *SITE)
    await_file('begun')


def judge(up, sent):
    code = up.settle('upload', 1, *SITE, seconds=50)
    got = lambda: sum(map(int, (BOARD / 'got').read_text().split()))
    whole = until(lambda: got() == sent, 3)
    seen = up.json('status', 'upload', *SITE)[0]['observed']
    finish(whole or seen['state'] == 'failed', f'the job sent {sent} bytes, and {got()} arrived; it is {seen["state"]} ({seen.get("reason")}), and wait exits {code}')
