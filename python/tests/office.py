"""Small networks and an office's files, for the tests that follow a project to its ratio."""

from pathlib import Path

import tidewarp


def write(name, *lines):
    Path(name).parent.mkdir(exist_ok=True)
    Path(name).write_text("".join(f"{line}\n" for line in lines))
    return name


def write_network(nodes, links):
    """A node is its id, x, y and zone. A link is its id, its ends, metres, km/h, a lane's capacity, lanes and toll."""
    write("net/config.csv", "short_length,long_length,speed,currency", "meter,meter,kph,USD")
    write("net/node.csv", "node_id,x_coord,y_coord,zone_id", *(",".join(map(str, it)) for it in nodes))
    heading = "link_id,from_node_id,to_node_id,length,free_speed,capacity,lanes,toll,directed"
    write("net/link.csv", heading, *(",".join(map(str, it)) + ",true" for it in links))


def write_trips(name, volumes):
    return write(name, "o_zone_id,d_zone_id,volume", *(f"{o},{d},{it}" for (o, d), it in volumes.items()))


def study(**options):
    roads = tidewarp.import_network("gmns", "net", "roads", progress=False, **options)
    return tidewarp.assign(roads, "study", set={"end": "12:00"}, skim_minutes=0, sequential=True, progress=False)


def appraise(folder, projects, values=("all,2030,20,1.25,0.4",)):
    """Of one period, undiscounted. A row of `values` has a class, a year, a person's hour, an occupancy and a km's cost."""
    terms = ["currency = 'USD'", "price_year = 2030", "discount_rate = 0", "opening_year = 2030", "years = 1"]
    write("office/appraisal.toml", *terms, "rules = 'usdot'", "price_per_tonne.co2 = 100")
    write("office/runs.csv", "folder,year,period,times_a_year", f"../{folder},2030,AM,1")
    write("office/values.csv", "class,year,value_per_person_hour,occupancy,cost_per_km", *values)
    write("office/costs.csv", "project,year,capital,maintenance,life_years", *(f"{it},2030,100,," for it in projects))
    write("office/crashes.csv", "facility_type,severity,per_million_vehicle_km,cost_each", "all,injury,0.5,150000")
    write("office/rates.csv", "speed_kph,co2_g_per_km", "10,400", "80,150")
    return tidewarp.appraise("office/appraisal.toml", f"{folder}-appraised")
