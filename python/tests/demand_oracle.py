"""Responding demand on parallel roads, worked out as a fluid. Times are in hours, and all trips leave evenly within one.

A road is its free-flow time and its capacity. A class is its trips in the base, and the toll that it pays in hours.
"""

STEPS = 2000


def mean_time(trips, roads):
    """Each driver takes the quickest road. So all the roads in use take the same time, and share one growing queue."""
    time, total = min(free for free, _ in roads), 0.0
    for _ in range(STEPS):
        capacity = sum(capacity for free, capacity in roads if free <= time)
        next_in_use = min((free for free, _ in roads if free > time), default=float("inf"))
        later = min(time + max(0.0, trips / capacity - 1) / STEPS, next_in_use)
        total, time = total + (time + later) / 2 / STEPS, later
    return total


def elastic(classes, before, after, elasticity):
    """By class: the trips with the project, their surplus, the part of it that new trips get, and the tolls paid."""
    base_time = mean_time(sum(trips for trips, _ in classes), before)

    def made(time):
        return [trips * ((time + toll) / base_time) ** elasticity for trips, toll in classes]

    low, high = 1e-3, 10.0
    for _ in range(40):
        time = (low + high) / 2
        low, high = (time, high) if mean_time(sum(made(time)), after) > time else (low, time)

    answers = []
    for (trips, toll), now in zip(classes, made(time), strict=True):
        # The area to the left of the demand curve, between the two costs.
        fall = base_time - time - toll
        costs = [base_time - fall * (step + 0.5) / STEPS for step in range(STEPS)]
        surplus = sum(trips * (cost / base_time) ** elasticity for cost in costs) * fall / STEPS
        answers.append({"trips": now, "surplus": surplus, "new": max(0.0, surplus - trips * fall) * (fall > 0), "tolls": now * toll})
    return answers


def given(trips, before, after):
    """The rule of a half, for the trips without the project and with it."""
    times = [mean_time(trips[0], before), mean_time(trips[1], after)]
    fall = times[0] - times[1]
    return {
        "surplus": sum(trips) / 2 * fall,
        "new": max(0, trips[1] - trips[0]) / 2 * fall,
        "vehicle_hours_saved": trips[0] * times[0] - trips[1] * times[1],
    }
