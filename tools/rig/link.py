"""A long-distance link between two sites, as a TCP proxy in its own process."""

import asyncio
import contextlib
import itertools
import multiprocessing
import time
from collections.abc import Sequence

CHUNK_SIZE = 256 << 10
# A connection waits while the link has this much to transmit, so that a request does not queue
# behind the whole windows of all others.
MAX_QUEUE_DELAY_S = 0.1


class Link:
    """Spreads the connections to `port` over `target_ports`. It has no slow start and no loss."""

    def __init__(
        self, port: int, target_ports: Sequence[int], rate: float, rtt_s: float, window_bytes: int
    ) -> None:
        self.window_bytes = window_bytes
        self.port, self.target_ports = port, itertools.cycle(target_ports)
        self.bytes_per_s, self.delay_s = rate, rtt_s / 2
        # When the link has transmitted what it has accepted, by whether that goes to the target.
        self.idle_times = {True: 0.0, False: 0.0}
        # The event loop keeps only weak references to tasks.
        self.tasks: set[asyncio.Task[None]] = set()
        self.delivered_bytes = multiprocessing.RawValue("Q", 0)

    def start_process(self, stack: contextlib.ExitStack) -> None:
        context = multiprocessing.get_context("fork")
        process = context.Process(target=lambda: asyncio.run(self.serve_connections()))
        process.start()
        stack.callback(process.join)
        stack.callback(process.kill)

    async def serve_connections(self) -> None:
        server = await asyncio.start_server(
            self.serve_connection, "127.0.0.1", self.port, limit=CHUNK_SIZE, backlog=1024
        )
        await server.serve_forever()

    async def serve_connection(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        if task := asyncio.current_task():
            self.tasks.add(task)
            task.add_done_callback(self.tasks.discard)
        with contextlib.closing(writer), contextlib.suppress(OSError):
            await asyncio.sleep(2 * self.delay_s)
            target = await asyncio.open_connection("127.0.0.1", next(self.target_ports))
            with contextlib.closing(target[1]):
                await asyncio.gather(
                    self.forward_bytes(reader, target[1], is_outbound=True),
                    self.forward_bytes(target[0], writer, is_outbound=False),
                )

    async def forward_bytes(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, is_outbound: bool
    ) -> None:
        # Chunks with the times of their arrival, and sizes with those of their acknowledgement.
        chunks = asyncio.Queue[tuple[float, bytes]]()
        acknowledgements = asyncio.Queue[tuple[float, int]]()

        async def send_chunks() -> None:
            window, chunk = self.window_bytes, b"start"
            while chunk:
                while window < CHUNK_SIZE:
                    arrival_time, size = await acknowledgements.get()
                    await asyncio.sleep(arrival_time - time.monotonic())
                    window += size
                chunk = await reader.read(CHUNK_SIZE)
                window -= len(chunk)
                start_time = max(time.monotonic(), self.idle_times[is_outbound])
                self.idle_times[is_outbound] = start_time + len(chunk) / self.bytes_per_s
                chunks.put_nowait((self.idle_times[is_outbound] + self.delay_s, chunk))
                await asyncio.sleep(start_time - MAX_QUEUE_DELAY_S - time.monotonic())

        async def receive_chunks() -> None:
            while (entry := await chunks.get())[1]:
                arrival_time, chunk = entry
                await asyncio.sleep(arrival_time - time.monotonic())
                writer.write(chunk)
                await writer.drain()
                self.delivered_bytes.value += len(chunk) * is_outbound
                acknowledgements.put_nowait((time.monotonic() + self.delay_s, len(chunk)))
            writer.write_eof()

        await asyncio.gather(send_chunks(), receive_chunks())
