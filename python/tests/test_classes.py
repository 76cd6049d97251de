from pathlib import Path

import pytest
import tidewarp

pytestmark = pytest.mark.filterwarnings("ignore::tidewarp.ResultWarning")


def test_each_class_has_its_own_results():
    Path("node.csv").write_text("node_id\n1\n2\n")
    Path("link.csv").write_text("link_id,from_node_id,to_node_id,length,free_speed,toll\nroad,1,2,6,60,1.5\n")
    Path("demand.csv").write_text("origin,destination,trips,mode\n1,2,100,car\n1,2,20,truck\n")
    network = tidewarp.import_network("gmns", ".", out="road", length_unit="km", speed_unit="kph", vot=20)
    study = tidewarp.assign(network, out="study", sequential=True)
    classes = study.classes().set_index("class_name")
    assert list(classes.loc["truck", ["vehicle_hours", "vehicle_km", "tolls"]]) == pytest.approx([2, 120, 30], rel=0.01)
    assert study.final.frame("trips").merge(study.classes()).class_name.value_counts()["car"] == 100

    beside = tidewarp.run(network, out="road", sequential=True)
    assert list(beside.classes().class_name) == ["car", "truck"]
    assert "classes.csv" in Path("road/index.json").read_text()

    Path("faster.toml").write_text("[[change]]\nlinks = ['road']\nspeed_factor = 2\n")
    faster = tidewarp.compare(study, "faster.toml", out="faster", seeds=2, iterations=4, sequential=True)
    hours = faster.classes().set_index("name").loc["car", ["base_vehicle_hours", "project_vehicle_hours"]]
    assert list(hours) == pytest.approx([10, 5], rel=0.01)
    assert faster.net_benefit.mean == pytest.approx(6 * 20, rel=0.01)
