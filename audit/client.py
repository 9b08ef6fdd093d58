"""An HTTP client that records every exchange, and verifies nothing."""

import json
from collections.abc import Awaitable, Callable
from contextlib import suppress

import aiohttp

from audit.cluster import Cluster
from audit.encoding import Json
from audit.record import Exchange, Record, get_time_ms

REQUEST_TIMEOUT = aiohttp.ClientTimeout(total=4)


async def read_body(response: aiohttp.ClientResponse) -> Json:
    body = await response.read()
    return json.loads(body) if response.content_type == "application/json" else body.hex()


class Client:
    def __init__(self, session: aiohttp.ClientSession, cluster: Cluster, record: Record) -> None:
        self._session = session
        self.cluster = cluster
        self.record = record

    async def send_request(
        self,
        node: int,
        target: str,
        request: Json = None,
        read_response: Callable[[aiohttp.ClientResponse], Awaitable[Json]] = read_body,
    ) -> Exchange:
        """Sends a GET to /v1/`target`, or a POST if `request` is not None."""
        process_index = self.cluster.process_indices[node]
        start_ms = get_time_ms()
        try:
            async with self._session.request(
                "GET" if request is None else "POST",
                f"{self.cluster.get_api_url(node)}/v1/{target}",
                json=request,
                timeout=REQUEST_TIMEOUT,
                allow_redirects=False,
            ) as response:
                status = response.status
                body = await (read_response if status == 200 else read_body)(response)
        except (aiohttp.ClientError, TimeoutError) as error:
            status, body = 0, type(error).__name__
        has_restarted = process_index != self.cluster.process_indices[node]
        exchange = Exchange(
            node=node,
            process_index=None if has_restarted else process_index,
            target=target,
            request=request,
            start_ms=start_ms,
            end_ms=get_time_ms(),
            status=status,
            response=body,
        )
        self.record.exchanges.append(exchange)
        return exchange

    async def fetch_json(self, node: int, target: str, request: Json = None) -> Json:
        """Returns the response, or None unless its status is 200."""
        exchange = await self.send_request(node, target, request)
        return exchange.response if exchange.status == 200 else None

    async def fetch_events(self, node: int, target: str, max_event_count: int) -> list[Json]:
        """Reads a stream until `max_event_count`, the request timeout or a connection error."""
        events: list[Json] = []

        async def read_events(response: aiohttp.ClientResponse) -> Json:
            event: dict[str, str] = {}
            with suppress(aiohttp.ClientError, TimeoutError):
                async for line in response.content:
                    if line != b"\n":
                        name, _, value = line.decode().partition(":")
                        event[name] = value.strip()
                        continue
                    if "id" in event:
                        data = json.loads(event.get("data", "null"))
                        events.append(
                            {"id": event["id"], "topic": event.get("event"), "data": data}
                        )
                    if len(events) == max_event_count:
                        break
                    event = {}
            return events

        await self.send_request(node, target, read_response=read_events)
        return events
