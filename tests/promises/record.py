"""What the applications, the gateways' flow logs and the operator saw in one run."""

import json
import math
from bisect import bisect_left
from collections import defaultdict
from dataclasses import dataclass, field


@dataclass
class Connection:
    """One TCP connection. `events` maps a side and an event name to the matching events."""

    port: int
    events: dict = field(default_factory=lambda: defaultdict(list))
    shop: str | None = None

    def get_total(self, side, name):
        return next((event["total"] for event in self.events[side, name]), None)


class Record:
    def __init__(self, events):
        """`events` are in time order. One that covers an interval has its `start` too."""
        self.events = group_events(events, lambda event: event["event"])
        self.shops = {event["address"]: event["shop"] for event in self.events["lan"]}
        self.faults = self.events["fault"]
        self.start, self.end = self.events["steady"][0]["start"], self.events["stop"][0]["time"]
        self.max_lateness_s = max(
            (event["time"] - event["start"] for event in self.events["harness_late"]), default=0
        )
        streams = (line for line in self.events["flow"] if line["transport"] == "tcp")
        self.stream_logs = group_events(streams, get_connection_key)
        self.connections = {}
        for event in (event for event in events if "side" in event):
            self.add_stream_event(event)

    @classmethod
    def load(cls, path):
        with path.open() as file:
            return cls([json.loads(line) for line in file])

    def add_stream_event(self, event):
        key = event["source"], event["port"]
        connection = self.connections.setdefault(key, Connection(event["port"]))
        connection.events[event["side"], event["event"]].append(event)
        if event["node"].startswith("shop"):
            connection.shop = event["node"]
        else:
            connection.shop = connection.shop or self.shops.get(event.get("destination"))

    def list_connectors(self, key, start=0, end=math.inf):
        """Returns the connectors that the flow logs name for a connection."""
        lines = (line for line in self.stream_logs.get(key, []) if start <= line["time"] <= end)
        names = {line[field] for line in lines for field in ["node", "peer"]}
        return [name for name in names if name.startswith("connector")]

    def list_faults(self, nodes, start=0, end=math.inf, kinds=None):
        """Returns the faults that hit one of `nodes` at some time from `start` to `end`."""
        return [
            fault
            for fault in self.faults
            if not set(nodes).isdisjoint(fault["nodes"])
            and (kinds is None or fault["kind"] in kinds)
            and overlaps_interval(fault, start, end)
        ]

    def measure_harness_error(self, start, end):
        """Returns the longest total that an application waited for a core in the interval."""
        events, totals = self.events["harness_late"], defaultdict(float)
        first, last = (
            bisect_left(events, time, key=lambda event: event["time"])
            for time in [start, end + self.max_lateness_s]
        )
        for event in events[first:last]:
            if event["start"] < end:
                totals[event["node"]] += min(event["time"], end) - max(event["start"], start)
        return max(totals.values(), default=0)

    def describe_time(self, time):
        """Names the last fault before `time`, for failure messages."""
        started = [fault for fault in self.faults if fault["start"] <= time]
        if not started:
            return "before the first fault"
        fault = max(started, key=lambda fault: fault["start"])
        return (
            f"{time - fault['start']:.3f} s after the start of {fault['kind']}"
            f" {' '.join(fault['nodes'])} (at {fault['start'] - self.start:.1f} s,"
            f" for {fault['time'] - fault['start']:.1f} s)"
        )


class PolicyHistory:
    """The versions that a gateway may have been using at a given time."""

    def __init__(self, record):
        lines, pushes = record.events["policy_acknowledged"], record.events["push"]
        self.acknowledgements = group_events(lines, lambda line: line["node"])
        confirmed_pushes = [push for push in pushes if push["version"]]

        def get_max_version(push):
            """A failed push may have been committed, below any push that started later."""
            later = (p["version"] - 1 for p in confirmed_pushes if p["start"] > push["time"])
            return push["version"] or min(later, default=math.inf)

        self.pushes = [(get_max_version(push), push) for push in pushes]

    def get_acknowledged_version(self, node, time):
        lines = self.acknowledgements[node]
        # The flow log rounds times down to 1 ms.
        index = bisect_left(lines, time - 0.001, key=lambda line: line["time"])
        return max(line["version"] for line in lines[:index])

    def list_pushes(self, min_version, time):
        """Returns the pushes that started before `time` and may have `min_version` or above."""
        return [p for version, p in self.pushes if version >= min_version and p["start"] < time]


def get_connection_key(line):
    """Returns the source and the destination port in a line of a flow log."""
    return line["tuple"]["source"], int(line["tuple"]["destination"].split(":")[1])


def group_events(events, get_key):
    groups = defaultdict(list)
    for event in events:
        groups[get_key(event)].append(event)
    return groups


def overlaps_interval(event, start, end):
    return event["start"] <= end and start <= event["time"]
