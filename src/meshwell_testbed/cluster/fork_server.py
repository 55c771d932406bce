"""The preloaded parent of all learners. Its children share its imported modules copy-on-write."""

import ctypes
import gc
import os
import signal
import ssl
import sys
import traceback
from collections.abc import Callable
from multiprocessing.connection import Connection
from typing import NoReturn

from meshwell.core import Learner
from meshwell.errors import MeshwellError
from meshwell.node import run_learner
from meshwell_testbed.cluster.manifest import ClusterMember

PR_SET_PDEATHSIG = 1
STDERR_DESCRIPTOR = 2

# Runs in a learner's process before the learner. It may return a replacement for `Learner`.
LearnerHook = Callable[[ClusterMember], Callable[..., Learner] | None]


def serve_forks(connection: Connection, learner_hook: LearnerHook | None) -> None:
    """For each list of members received, fork their learners and reply with the process ids."""
    signal.signal(signal.SIGCHLD, signal.SIG_IGN)  # The kernel reaps the children.
    ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)  # Builds OpenSSL's algorithm tables once for all.
    gc.collect()
    gc.freeze()  # A child's collector then leaves the shared pages unwritten.
    while True:
        pids = []
        for member in connection.recv():
            pids.append(os.fork())
            if pids[-1] == 0:
                connection.close()
                _run_child(member, learner_hook)
        connection.send(pids)


def _run_child(member: ClusterMember, learner_hook: LearnerHook | None) -> NoReturn:
    exit_status = 1
    try:
        signal.signal(signal.SIGCHLD, signal.SIG_DFL)
        ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, signal.SIGKILL)
        with member.log_path.open("ab") as log_file:
            os.dup2(log_file.fileno(), STDERR_DESCRIPTOR)
        sys.stderr = sys.stderr or os.fdopen(STDERR_DESCRIPTOR, "w")  # None if it began closed
        create_learner = learner_hook(member) if learner_hook else None
        run_learner(member.config, create_learner or Learner)
        exit_status = 0
    except (MeshwellError, OSError) as error:
        print(f"Error: {error}", file=sys.stderr)
    except BaseException:
        traceback.print_exc()
    finally:
        sys.stderr.flush()
        os._exit(exit_status)
