"""The lab's web: decoys on stock servers, the blocked origin, and ordinary visitors."""

from lab.traffic.assets import LAB_WEB, ca_file
from lab.traffic.ordinary import record_visits, start_ordinary, stop_ordinary, visits_made
from lab.traffic.servers import start_decoy, start_origin
from lab.traffic.sites import ALL, DECOYS, EXTRA, ORIGIN, Site

__all__ = [
    "ALL",
    "DECOYS",
    "EXTRA",
    "LAB_WEB",
    "ORIGIN",
    "Site",
    "ca_file",
    "record_visits",
    "start_decoy",
    "start_ordinary",
    "start_origin",
    "stop_ordinary",
    "visits_made",
]
