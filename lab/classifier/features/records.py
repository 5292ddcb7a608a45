"""TLS records: their lengths, order and bytes, and the volume that they add up to."""

import numpy as np

from lab.classifier.capture import Array
from lab.classifier.features.sheet import Sheet
from lab.classifier.flow import APPLICATION_DATA, Flow, Side

_LENGTH_EDGES = [20, 27, 31, 40, 60, 100, 200, 300, 450, 600, 900, 1200, 2500, 4200, 8300, 16401,
                 16402]


def turns(flow: Flow, side: Side) -> Array:
    """The bytes sent after the handshake between one record of the peer and the next."""
    sent = side.record_start > flow.finished
    turn = np.searchsorted(side.peer.record_start, side.record_start[sent])
    totals = np.bincount(turn, side.record_length[sent])
    return np.asarray(totals[totals > 0])


def extract(sheet: Sheet, flow: Flow, side: Side) -> None:
    lengths = side.record_length[side.record_start > flow.finished]
    sheet.head("handshake_length", side.record_length[side.record_start <= flow.finished], 8)
    sheet.head("type", side.records["type"], 4)
    sheet.add("unsealed", np.count_nonzero(side.records["type"] != APPLICATION_DATA))
    sheet.add("odd_versions", np.count_nonzero(side.records["version"] != 0x0303))
    sheet.add("bytes_outside_records",
              side.length[side.fresh].sum() - side.records["end"].max(initial=0))

    extract_lengths(sheet, lengths)
    sheet.series("turn", turns(flow, side), 12)
    sheet.tail("turn", turns(flow, side), 3)
    sheet.add("bytes", lengths.sum())
    sheet.add("packets", len(side.packets))
    sheet.add("bytes_to_peers", lengths.sum() / (side.peer.record_length.sum() + 1))
    sheet.add("records_to_peers", len(lengths) / (len(side.peer.records) + 1))
    sheet.add("bytes_per_ms", lengths.sum() / (flow.time[-1] + 1))
    sent = np.append(0, np.cumsum(side.record_length))
    tenths = np.searchsorted(side.record_end, flow.time[-1] * np.arange(1, 10) / 10)
    sheet.head("share_sent_by_tenth", sent[tenths] / (sent[-1] + 1), 9)
    _ciphertext(sheet, side.records[side.records["type"] == APPLICATION_DATA])


def extract_lengths(sheet: Sheet, lengths: Array) -> None:
    """Of one side's records after the handshake."""
    sheet.series("length", lengths, 32)
    sheet.tail("length", lengths, 8)
    sheet.histogram("length", lengths, _LENGTH_EDGES)
    sheet.series("short_length", lengths[lengths < 200], 8)
    sheet.series("middle_length", lengths[(lengths >= 200) & (lengths < 16401)], 8)
    sheet.head("length_step", np.diff(lengths), 8)
    sheet.share("length_repeats", np.diff(lengths) == 0)
    sheet.add("distinct_lengths", len(np.unique(lengths)) / max(len(lengths), 1))
    sheet.columns("length_mod_8", range(8), np.bincount(lengths % 8) / max(len(lengths), 1))
    sheet.series("full_run", np.diff(np.flatnonzero(lengths < 16401), prepend=-1) - 1, 6)
    logs = np.log1p(lengths) - np.log1p(lengths).sum() / max(len(lengths), 1)
    for lag in (1, 2, 3):
        sheet.add(f"length_correlation_{lag}", logs[lag:] @ logs[:-lag] / (logs @ logs + 1e-9))


def _ciphertext(sheet: Sheet, sealed: Array) -> None:
    """Chosen ciphertext must still look like coin flips, in every bit position."""
    def bias(records: Array) -> Array:
        sampled = int(records["sampled"].sum())
        return np.asarray((records["ones"].sum(axis=0) - sampled / 2) / np.sqrt(sampled / 4 + 1))

    first_long = sealed[sealed["length"] >= 200][:1]
    sheet.head("bit_bias", bias(sealed), 8)
    sheet.head("bit_bias_first_long", bias(first_long), 8)
    sheet.add("bit_bias_first_long_power", np.square(bias(first_long)).sum())


def extract_order(sheet: Sheet, flow: Flow) -> None:
    """Both sides merged, with the server's lengths negative."""
    records, packets = flow.wire.records, flow.wire.packets
    records = records[np.argsort(records["first_ns"], kind="stable")]
    signed = records["length"] * (1 - 2 * records["from_server"].astype(np.int64))
    sheet.head("record", signed, 48)
    sheet.tail("record", signed, 8)
    sheet.add("record_turns", np.count_nonzero(np.diff(records["from_server"])))

    signed = (packets["length"] + 1) * (1 - 2 * packets["from_server"].astype(np.int64))
    sheet.head("packet", signed, 48)
    sheet.tail("packet", signed, 10)
    sheet.head("packet_after_request", signed[flow.time > flow.request], 24)
    sheet.head("gap", np.diff(flow.time), 40)
    sheet.tail("gap", np.diff(flow.time), 8)
    kinds = 2 * packets["from_server"].astype(np.int64) + (packets["length"] > 0)
    triples = 16 * kinds[:-2] + 4 * kinds[1:-1] + kinds[2:]
    sheet.head("packet_triple", np.bincount(triples, minlength=64) / max(len(triples), 1), 64)
