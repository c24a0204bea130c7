"""Evaluates the packaged alert rules on given series, with `promtool`."""

import json
import subprocess
from pathlib import Path

import pytest

ALERTS_PATH = Path(__file__).parents[1] / "packaging/monitoring/alerts.yml"
UPLINK_SERIES = 'nestgate_shop_uplink_up{shop="a",uplink="0",kind="fiber"}'


def run_rule_test(directory, series, **checks):
    """`series` maps each name to its values, one per minute."""
    inputs = [{"series": name, "values": values} for name, values in series.items()]
    test = {"interval": "1m", "input_series": inputs, **checks}
    path = directory / "test.yml"
    path.write_text(json.dumps({"rule_files": [str(ALERTS_PATH)], "tests": [test]}))
    subprocess.run(["promtool", "test", "rules", path], check=True)


def build_count_check(expression, count):
    samples = [{"labels": "{}", "value": count}] if count else []
    return {"expr": f"count({expression})", "eval_time": "40m", "exp_samples": samples}


def assert_alert_state(directory, series, alert, is_firing):
    """Checks `alert` after 40 minutes."""
    check = build_count_check(f'ALERTS{{alertname="{alert}",alertstate="firing"}}', int(is_firing))
    run_rule_test(directory, series, promql_expr_test=[check])


def build_fleet(silent_gateways, unreached_connectors):
    """Two sites with two hubs each, and three shops. The fault starts after 10 minutes."""
    sites = {"h1": "east", "h2": "east", "h3": "west", "h4": "west"}
    services = [("cards", "c1", "east"), ("cards", "c2", "west"), ("cameras", "c3", "west")]
    series = {}
    for name in [*sites, "c1", "c2", "c3"]:
        is_silent, instance = name in silent_gateways, f'instance="{name}:9464"'
        series[f'up{{job="nestgate",{instance}}}'] = f"1x10 {int(not is_silent)}x30"
        role = f'role="hub",site="{sites[name]}"' if name in sites else 'role="connector"'
        values = "1x10 stale" if is_silent else "1x41"
        series[f'nestgate_gateway{{{instance},gateway="{name}",{role}}}'] = values
    for service, connector, site in services:
        labels = f'service="{service}",connector="{connector}",site="{site}"'
        values = f"1x10 {int(connector not in unreached_connectors)}x30"
        series[f"nestgate_service_connector_up{{{labels}}}"] = values
    for shop in "abc":
        series[f'nestgate_shop_enrolled{{shop="{shop}"}}'] = "1x41"
        series[f'nestgate_shop_health{{shop="{shop}"}}'] = "0x41"
    return series


def assert_only_alert(directory, series, alert, labels, summary):
    expected = {"exp_labels": labels, "exp_annotations": {"summary": summary}}
    run_rule_test(
        directory,
        series,
        promql_expr_test=[build_count_check("ALERTS", 1)],
        alert_rule_test=[{"eval_time": "40m", "alertname": alert, "exp_alerts": [expected]}],
    )


CAMERAS_DOWN = (
    "NestgateServiceDown",
    {"service": "cameras", "severity": "critical"},
    "The service cameras is down. No hub reaches its connectors: c3 (west).",
)


@pytest.mark.parametrize(
    ("silent", "unreached", "expected"),
    [
        ("c3", "c3", CAMERAS_DOWN),
        ("h3 h4 c2 c3", "c2 c3", CAMERAS_DOWN),
        (
            "h1 h2 c1",
            "c1",
            (
                "NestgateSiteDown",
                {"site": "east", "severity": "critical"},
                "No gateway of the site east answers. The service cards runs on other sites.",
            ),
        ),
        (
            "c1",
            "c1",
            (
                "NestgateConnectorDown",
                {"connector": "c1", "site": "east", "severity": "warning"},
                "No hub reaches c1. The service cards runs on other connectors.",
            ),
        ),
        *[
            (
                name,
                "",
                (
                    "NestgateGatewayDown",
                    {"instance": f"{name}:9464", "job": "nestgate", "severity": "critical"},
                    f"{name}:9464 does not answer scrapes.",
                ),
            )
            for name in ("h1", "c1")
        ],
    ],
)
def test_one_cause_raises_one_alert(tmp_path, silent, unreached, expected):
    assert_only_alert(tmp_path, build_fleet(silent.split(), unreached.split()), *expected)


def add_failing_shop(series, shop, fault):
    series[f'nestgate_shop_health{{shop="{shop}"}}'] = "0x10 2x30"
    series[f'nestgate_shop_fault{{shop="{shop}",fault="{fault}"}}'] = "_x11 1x30"
    series[f'nestgate_shop_missing_service{{shop="{shop}",service="cameras"}}'] = "_x11 1x30"
    return series


def test_service_outage_covers_only_the_failures_that_it_can_cause(tmp_path):
    series = add_failing_shop(build_fleet([], ["c3"]), "a", "payments_fail")
    assert_only_alert(tmp_path, series, *CAMERAS_DOWN)
    series = add_failing_shop(series, "b", "key_conflict")
    assert_alert_state(tmp_path, series, "NestgateShopFailing", True)


def test_outage_of_a_service_without_payments_hides_no_failing_shop(tmp_path):
    series = add_failing_shop(build_fleet([], ["c3"]), "a", "payments_fail")
    for shop in range(100):
        series[f'nestgate_shop_missing_service{{shop="{shop}",service="cameras"}}'] = "_x11 1x30"
    assert_alert_state(tmp_path, series, "NestgateShopFailing", True)


def test_shop_fails_by_itself_while_another_hub_reaches_the_service(tmp_path):
    series = add_failing_shop(build_fleet([], []), "a", "payments_fail")
    labels, summary = {"shop": "a", "severity": "critical"}, "a is failing: payments_fail."
    assert_only_alert(tmp_path, series, "NestgateShopFailing", labels, summary)


@pytest.mark.parametrize(
    ("name", "silent", "is_firing"),
    [
        ("never_connected", [], False),
        ("standby", ["h1"], False),
        ("standby", [], True),
        ("enrolled", ["h1"], True),
    ],
)
def test_shop_is_offline_only_if_it_has_connected_and_no_hub_can_have_it(
    tmp_path, name, silent, is_firing
):
    series = build_fleet(silent, []) | {f'nestgate_shop_{name}{{shop="a"}}': "1x41"}
    del series['nestgate_shop_health{shop="a"}']
    assert_alert_state(tmp_path, series, "NestgateShopOffline", is_firing)


@pytest.mark.parametrize(
    ("uplink_values", "enrolled_values", "is_firing"),
    [("0x20 stale", "1x40", True), ("0x20 stale", "1x30 stale", False), ("1x20", "1x40", False)],
)
def test_paths_down_lasts_while_an_offline_shop_is_enrolled(
    tmp_path, uplink_values, enrolled_values, is_firing
):
    series = {
        UPLINK_SERIES: uplink_values,
        'nestgate_shop_health{shop="a"}': "3x20 stale",
        'nestgate_shop_enrolled{shop="a"}': enrolled_values,
    }
    assert_alert_state(tmp_path, series, "NestgatePathsDown", is_firing)


@pytest.mark.parametrize(
    ("levels", "silences_s", "is_firing"),
    [((0, 2), (90, 1), True), ((0, 2), (1, 90), False), ((3, 2), (), True)],
)
def test_shop_failing_follows_the_hub_with_the_latest_packet(
    tmp_path, levels, silences_s, is_firing
):
    series = {
        f'nestgate_shop_{name}{{shop="a",instance="hub-{index}"}}': f"{value}x40"
        for name, values in (("health", levels), ("silence_seconds", silences_s))
        for index, value in enumerate(values)
    }
    assert_alert_state(tmp_path, series, "NestgateShopFailing", is_firing)


def build_carrier_fleet(down_shops, lossy_shops=()):
    """Shops 0 to 4 have one uplink of `Nord "1"`, and 5 to 9 one of Sud."""
    series = {}
    for shop in range(10):
        carrier = json.dumps('Nord "1"' if shop < 5 else "Sud")
        uplink = f'{{shop="{shop}",uplink="0",kind="fiber",carrier={carrier}}}'
        is_down, is_lossy = shop in down_shops, shop in lossy_shops
        series[f'nestgate_shop_enrolled{{shop="{shop}"}}'] = "1x41"
        series[f"nestgate_shop_uplink_up{uplink}"] = "1x10 0x10 stale" if is_down else "1x41"
        health = "0x10 3x10 stale" if is_down else f"0x10 {2 * is_lossy}x30"
        series[f'nestgate_shop_health{{shop="{shop}"}}'] = health
        if is_lossy:
            series[f"nestgate_shop_uplink_loss_ratio{uplink}"] = "0x10 0.3x30"
    return series


def test_carrier_outage_is_one_alert(tmp_path):
    assert_only_alert(
        tmp_path,
        build_carrier_fleet([0, 1], lossy_shops=[2]),
        "NestgateCarrierDown",
        {"carrier": 'Nord "1"', "severity": "critical"},
        'The uplinks of Nord "1" are down or lose packets in 3 shops, of which 3 are offline or'
        " failing.",
    )


@pytest.mark.parametrize(
    ("down_shops", "carrier_count", "offline_count"),
    [([0, 1], 0, 2), ([0, 1, 2, 9], 1, 1), ([0, 1, 2, 5, 6, 7], 0, 6)],
)
def test_shop_alerts_unless_its_carrier_stands_out(
    tmp_path, down_shops, carrier_count, offline_count
):
    checks = [
        build_count_check(f'ALERTS{{alertname="Nestgate{name}"}}', count)
        for name, count in (("CarrierDown", carrier_count), ("ShopOffline", offline_count))
    ]
    run_rule_test(tmp_path, build_carrier_fleet(down_shops), promql_expr_test=checks)
