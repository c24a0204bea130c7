"""Evaluates the packaged alert rules on given series, with `promtool`."""

import json
import subprocess
from pathlib import Path

import pytest

ALERTS_PATH = Path(__file__).parents[1] / "packaging/monitoring/alerts.yml"
UPLINK_SERIES = 'nestgate_shop_uplink_up{shop="a",uplink="0",kind="fiber"}'


def assert_alert_state(directory, series, alert, is_firing):
    """Checks `alert` after 40 minutes. `series` maps each name to its values, one per minute."""
    expression = f'count(ALERTS{{alertname="{alert}",alertstate="firing"}})'
    samples = [{"labels": "{}", "value": 1}] if is_firing else []
    test = {
        "interval": "1m",
        "input_series": [{"series": name, "values": values} for name, values in series.items()],
        "promql_expr_test": [{"expr": expression, "eval_time": "40m", "exp_samples": samples}],
    }
    path = directory / "test.yml"
    path.write_text(json.dumps({"rule_files": [str(ALERTS_PATH)], "tests": [test]}))
    subprocess.run(["promtool", "test", "rules", path], check=True)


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
