"""CPU per request and private memory of aiohttp and of the learner's HTTP layer, side by side.

Each forked server gets five bodies of 23 kB per second, checks the token and returns a receipt.
"""

import asyncio
import gc
import multiprocessing
import time
from hmac import compare_digest
from pathlib import Path

import numpy as np
import psutil
import uvloop
from aiohttp import web

from meshwell.config import Tokens
from meshwell.node.http_messages import Response, Route
from meshwell.node.http_server import HttpServer
from meshwell.node.jobs import JobQueue
from meshwell.node.routing import Router
from meshwell.node.sockets import create_listener
from meshwell_testbed.http_connection import LoadConnection

SERVER_COUNT, FIRST_PORT, REQUEST_COUNT = 30, 22_900, 150  # servers of each kind
TOKEN, BODY, RECEIPT = "a" * 43, bytes(23_000), bytes(190)


async def serve_own(listener):
    def put_batch(request, respond):
        respond(Response(RECEIPT))

    router, queue = Router(Tokens(TOKEN, "b" * 43, "c" * 43)), JobQueue(lambda: None, None)
    path, schedule = "/v1/producers/*/batches/*", queue.schedule_request
    router.add_routes([Route(b"PUT", path, "put", "ingest", put_batch, schedule, ("kind",))])
    await HttpServer(router.route_head, lambda *_: None).accept_connections(listener, None)


async def serve_aiohttp(listener):
    async def put_batch(request):
        assert compare_digest(request.headers["Authorization"], f"Bearer {TOKEN}")
        assert int(request.match_info["sequence"]) >= 0 and request.query["kind"]
        await request.read()
        return web.Response(body=RECEIPT, content_type="application/json")

    application = web.Application()
    application.router.add_put("/v1/producers/{producer}/batches/{sequence}", put_batch)
    await (runner := web.AppRunner(application, access_log=None)).setup()
    await web.SockSite(runner, listener).start()
    await asyncio.Event().wait()


async def send_requests(index):
    connection = LoadConnection(FIRST_PORT + index)
    await asyncio.sleep(index * 0.1 / SERVER_COUNT)
    for sequence in range(REQUEST_COUNT):
        target = f"/v1/producers/p/batches/{sequence}?kind=labelled"
        assert (await connection.send_request("PUT", target, TOKEN, BODY)).status == 200
        await asyncio.sleep(0.2)


async def send_load():
    await asyncio.gather(*map(send_requests, range(2 * SERVER_COUNT)))


def run_server(index):
    listener = create_listener("address", f"127.0.0.1:{FIRST_PORT + index}")
    uvloop.run((serve_own, serve_aiohttp)[index % 2](listener))


def read_cpu_us(process):
    return int(Path(f"/proc/{process.pid}/schedstat").read_text().split()[0]) / 1e3


if __name__ == "__main__":
    gc.freeze()
    create_process = multiprocessing.get_context("fork").Process
    servers = [
        create_process(target=run_server, args=[i], daemon=True) for i in range(2 * SERVER_COUNT)
    ]
    for server in servers:
        server.start()
    time.sleep(3)
    start_us = np.array(list(map(read_cpu_us, servers)))
    uvloop.run(send_load())
    costs_us = (list(map(read_cpu_us, servers)) - start_us) / REQUEST_COUNT
    sizes_mb = np.array([psutil.Process(x.pid).memory_full_info().uss for x in servers]) / 1e6
    for index, name in enumerate(("own", "aiohttp")):
        print(f"{name}: {costs_us[index::2].mean():.0f} us, {sizes_mb[index::2].mean():.1f} MB")
