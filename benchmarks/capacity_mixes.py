"""The traffic mixes of the capacity benchmark, and the scenario of one load."""

import json
import tomllib
from typing import Any

from compare_builds import REPOSITORY

Table = dict[str, Any]

MIN_DELIVERED_PCT = 99
MAX_VOICE_MS = 30
# nestgate's accepted bytes must arrive within this time after the traffic.
DRAIN_S = 6


def read_scenario(name: str) -> Table:
    return tomllib.loads((REPOSITORY / f"scenarios/{name}.toml").read_text())


def build_group(name: str, count: int, links: list[str], **flows: int) -> Table:
    uplinks = [{"link": link} for link in links]
    return {"group": name, "count": count, "uplinks": uplinks, "flows": flows}


FLEET = read_scenario("hub-share")
BULK = {"class": "bulk", "service": "reliable"}
SMALL_FILES = {**BULK, "rate_mbit": 0.5, "file_kb": [5, 50]}
EXTRA_TRAFFIC = {
    "live": {
        "class": "video",
        "service": "realtime",
        "rate_mbit": 1,
        "fps": 25,
        "datagram_bytes": 1200,
    },
    "request": {**FLEET["traffic"]["till"], "connection": "per-request", "per_min": 30},
    "page": {**SMALL_FILES, "direction": "down"},
    "form": {**SMALL_FILES, "direction": "up"},
    "backup": {**BULK, "direction": "up", "rate_mbit": 30, "file_kb": [20000, 80000]},
    "update": {**BULK, "direction": "down", "rate_mbit": 30, "file_kb": [20000, 80000]},
}
EXTRA_LINKS = {
    "fiber-campus": {
        **FLEET["link"]["fiber"],
        "up": {**FLEET["link"]["fiber"]["up"], "rate_mbit": 120},
        "down": {**FLEET["link"]["fiber"]["down"], "rate_mbit": 120},
    }
}
LARGE_UPLINKS = ["fiber-large", "lte", "satellite"]
STANDARD_UPLINKS = ["fiber", "lte"]
RURAL_UPLINKS = ["lte", "satellite"]


def build_mix(*groups: Table) -> Table:
    links, traffic = FLEET["link"] | EXTRA_LINKS, FLEET["traffic"] | EXTRA_TRAFFIC
    return {"seed": FLEET["seed"], "link": links, "traffic": traffic, "shops": list(groups)}


# The groups' counts are proportions.
MIXES = {
    "fleet": FLEET,
    "downloads": build_mix(
        build_group("flagship", 20, LARGE_UPLINKS, till=14, call=4, prices=24),
        build_group("standard", 230, STANDARD_UPLINKS, till=6, call=1, prices=6),
        build_group("rural", 100, RURAL_UPLINKS, till=4, call=1, prices=3),
    ),
    "realtime": build_mix(build_group("all", 1, STANDARD_UPLINKS, till=6, call=4, live=3)),
    # About 22 new connections a second in each shop.
    "connections": build_mix(
        build_group("all", 1, STANDARD_UPLINKS, request=6, call=1, page=4, form=2)
    ),
    # One shop in 25 has two thirds of the traffic.
    "uneven": build_mix(
        build_group(
            "campus", 4, ["fiber-campus", "lte"], till=30, call=8, camera=40, backup=2, update=2
        ),
        build_group("standard", 26, STANDARD_UPLINKS, till=6, call=1, camera=5, stock=1, prices=2),
        build_group("kiosk", 70, STANDARD_UPLINKS, till=2, call=1, camera=1),
    ),
    "voice": build_mix(build_group("all", 1, ["fiber"], call=20)),
    "thin": read_scenario("failover-storm"),
}


def build_scenario(
    mix: str,
    shop_count: int,
    loss_pct: float,
    gateway_counts: tuple[int, int],
    times_s: tuple[int, int],
) -> Table:
    """`gateway_counts` has the hubs and the connectors, and `times_s` the warm-up and the duration.

    Every uplink loses at least `loss_pct` of its packets in each direction.
    """
    source = MIXES[mix]
    total_count = sum(group["count"] for group in source["shops"])
    links = {
        name: link
        | {
            direction: link[direction] | {"loss_pct": max(link[direction]["loss_pct"], loss_pct)}
            for direction in ("up", "down")
        }
        for name, link in source["link"].items()
    }
    groups = [
        group | {"count": max(1, round(group["count"] * shop_count / total_count))}
        for group in source["shops"]
    ]
    checks = [
        {"metric": "voice_added_rtt_p99_ms", "max": MAX_VOICE_MS},
        {"metric": "voice_delivered_pct", "over": "pooled", "min": MIN_DELIVERED_PCT},
    ]
    traffic_names = {name for group in groups for name in group["flows"]}
    if any(source["traffic"][name]["class"] == "payment" for name in traffic_names):
        checks += [{"metric": metric, "max": 0} for metric in ("payments_failed", "flow_resets")]
    return {
        "schema": 1,
        "name": f"capacity-{mix}",
        "seed": source["seed"],
        "run": {"warmup_s": times_s[0], "duration_s": times_s[1], "drain_s": DRAIN_S},
        "hubs": {"count": gateway_counts[0], "rate_mbit": 100_000, "app_rtt_ms": 0.2},
        "connectors": {"count": gateway_counts[1]},
        "link": links,
        "traffic": {name: source["traffic"][name] for name in sorted(traffic_names)},
        "shops": groups,
        "check": checks,
    }


def compute_offered_gbit(scenario: Table) -> float:
    """The scheduled payload of streams and of both directions of calls. Payments are negligible."""
    rates_mbit: dict[str, float] = {
        name: 2 * traffic["datagram_bytes"][0] * 8e-3 / traffic["interval_ms"]
        if traffic["class"] == "voice"
        else traffic.get("rate_mbit", 0)
        for name, traffic in scenario["traffic"].items()
    }
    total_mbit: float = sum(
        group["count"] * flow_count * rates_mbit[name]
        for group in scenario["shops"]
        for name, flow_count in group["flows"].items()
    )
    return total_mbit / 1e3


def format_toml(table: Table) -> str:
    return "".join(f"{key} = {format_toml_value(value)}\n" for key, value in table.items())


def format_toml_value(value: object) -> str:
    if isinstance(value, dict):
        pairs = (f"{key} = {format_toml_value(item)}" for key, item in value.items())
        return f"{{ {', '.join(pairs)} }}"
    if isinstance(value, list):
        return f"[{', '.join(map(format_toml_value, value))}]"
    return json.dumps(value)
