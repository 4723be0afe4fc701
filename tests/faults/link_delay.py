"""Delays internode connections with a proxy, since not every kernel has the netem qdisc."""

import asyncio
import threading
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import partial

from faults.injection import run_tool
from harness.cluster import Node

INTERNODE_PORT = 7000
PROXY_PORT = 7001


async def forward_stream(
    reader: asyncio.StreamReader, writer: asyncio.StreamWriter, delay_s: float
) -> None:
    loop = asyncio.get_running_loop()
    with suppress(OSError):
        while data := await reader.read(65536):
            loop.call_later(delay_s, writer.write, data)
    await asyncio.sleep(delay_s)
    writer.close()


async def proxy_connection(
    address: str, delay_s: float, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
) -> None:
    with suppress(OSError):
        target_reader, target_writer = await asyncio.open_connection(address, INTERNODE_PORT)
        await asyncio.gather(
            forward_stream(reader, target_writer, delay_s),
            forward_stream(target_reader, writer, delay_s),
        )
    writer.close()


@contextmanager
def delay_links(links: Sequence[tuple[Node, Node]], delay_s: float) -> Iterator[None]:
    """Delays both directions of the new connections of each (source, destination)."""
    is_listening = threading.Event()
    should_stop = threading.Event()

    async def run_proxies() -> None:
        servers = [
            await asyncio.start_server(
                partial(proxy_connection, address, delay_s), address, PROXY_PORT
            )
            for address in {destination.address for _, destination in links}
        ]
        is_listening.set()
        await asyncio.to_thread(should_stop.wait)
        for server in servers:
            server.close()

    rules = "".join(
        f"ip saddr {source.address} ip daddr {destination.address} tcp dport {INTERNODE_PORT} "
        f"dnat to {destination.address}:{PROXY_PORT}\n"
        for source, destination in links
    )
    chain = f"chain output {{ type nat hook output priority 0;\n{rules}}}"
    run_tool("nft", "-f", "-", input_text=f"table ip widecore_delays {{\n{chain}\n}}\n")
    thread = threading.Thread(target=lambda: asyncio.run(run_proxies()))
    thread.start()
    try:
        assert is_listening.wait(60)
        yield
    finally:
        should_stop.set()
        thread.join()
        run_tool("nft", "delete", "table", "ip", "widecore_delays")
