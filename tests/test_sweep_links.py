"""The sweep script's scenarios, run through the simulator."""

from conftest import NESTGATE
from sweep_links import Case, make_table, make_trace_sweep


def test_table_shows_the_loss_of_a_link(tmp_path):
    cases = {
        f"{loss}": Case(rate_mbit=2, loss_pct=loss, warmup_s=4, duration_s=10)
        for loss in (0, 10, 40)
    }
    table = make_table(NESTGATE, "loss", cases, tmp_path, jobs=2)
    clean, repaired, lossy = (float(row.split("|")[3]) for row in table.splitlines()[2:])
    assert clean > 99
    assert repaired > 99
    assert 50 < lossy < 95


def test_trace_sweep_offers_percentages_of_the_mean_rate(tmp_path):
    trace = tmp_path / "one-packet-per-ms.trace"
    trace.write_text("".join(f"{time_ms}\n" for time_ms in range(1, 2001)))
    cases = make_trace_sweep(trace)
    assert cases["25%"].transfer_mbit == 3
    assert cases["greedy"].transfer_mbit is None
