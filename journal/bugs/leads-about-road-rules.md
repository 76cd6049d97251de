# Four leads about the rules of the road

All four were true, and are mended from edition 6.

| lead | the fix | the test |
|---|---|---|
| Routes gave a U-turn no light, though it waits in the main lane group | A roadmap is told each link's main group and its U-turns. Trips that end at the node get that light too | `routes_reckon_with_the_light_that_a_u_turn_waits_for` |
| A fork's clock kept a truck's debt at an incident's rate, after the incident had ended | The clock works out the debt at the rate at which the queue will pay it | `a_forks_clock_lets_a_trucks_follower_go_when_the_queue_would` |
| One free place on a jammed link let in as many as a penalty needs at full capacity | Once a vehicle has found it full after a penalty, it lends only the penalty's time over the gap between its last two credits | `a_jammed_link_lends_no_room_and_passes_its_capacity_again_once_it_clears` |
| `volume_over_capacity` was one figure for all lane groups, so a full arrow beside empty lanes looked idle | The ledger has the time that each vehicle needs of its group, and the figure is that of the fullest | `a_links_load_is_that_of_its_fullest_lane_group` |

A first try kept loans that belong to single vehicles. Those who got none held their own places through the penalty, and after a jam 183 vehicles were lost in half an hour.
Now the link has one count of extra places. Lending by the mean flow of the last penalty's time was weighed, and not built: after a jam it would take minutes to reach capacity again.
When a link first jams, those who are already serving a penalty still overfill it once, since no credit is overdue yet.
