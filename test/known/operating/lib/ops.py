"""Uses test/known of the checkout that it is run from."""
import os, pathlib, sys
sys.dont_write_bytecode = True
KNOWN = pathlib.Path(__file__).resolve().parents[2]
sys.path[:0] = [str(KNOWN)]
from mixed import *


def alive(pid, home):
    """Process ids are soon used again here."""
    with contextlib.suppress(OSError):
        return os.readlink(f'/proc/{pid}/cwd').startswith(f'{home}/')
    return False
