"""One fork with a closed form. From O to D the way by A takes 360 s and carries 900 an hour; that by B takes 552 s, and has room for all."""
from roads import Network

TRIPS, FAST_S, SLOW_S = 1200, 360, 552


def two_ways(folder):
    nodes = {"O": (-2000, 0), "F": (0, 0), "A": (1500, 0), "B": (1500, -2700), "M": (3000, 0), "D": (4000, 0), "SIDE": (1500, 100)}
    roads = Network(folder, nodes)
    roads.link("O", "F", lanes=3)
    roads.link("M", "D", lanes=3)
    roads.link("F", "A", lanes=2)
    roads.link("A", "M", lanes=2, capacity=450)
    roads.link("F", "B", lanes=2, metres=3100)
    roads.link("B", "M", lanes=2, metres=3100)
    return roads


def hours_by_hand(fast_s=FAST_S, capacity=900):
    """Those of the trips from O to D, over one hour. A queue grows until both ways take as long, and then stays."""
    if capacity >= TRIPS:
        return TRIPS * fast_s / 3600
    lead_s = SLOW_S - fast_s
    early_trips = TRIPS / 3600 * lead_s / (TRIPS / capacity - 1)
    return (TRIPS * SLOW_S - early_trips * lead_s / 2) / 3600
