// Kilometres or miles: at first those of the network's files, and then as the reader chooses in the page's header.
"use strict";

const UNITS = [
  { name: "km", metres: 1000, part: "m", parts: 1000 },
  { name: "miles", metres: 1609.344, part: "feet", parts: 5280 },
];
const DISTANCE = UNITS.find(({ name }) => location.hash === `#${name}`) ?? usualUnit(JSON.parse(byId("data").textContent));

function usualUnit(data) {
  return UNITS[(data.in_miles ?? data.traffic?.in_miles) ? 1 : 0];
}

/** A page inside a notebook has no address to keep the choice in. */
function offerOtherUnits() {
  if (location.protocol === "about:") return;
  const { name } = UNITS.find((unit) => unit !== DISTANCE);
  byId("subtitle").after(Object.assign(element("a", `Show in ${name}`), { href: `#${name}` }));
  addEventListener("hashchange", () => location.reload());
}
