// The columns of a table of the links that a project changes.
"use strict";

const CHANGE_COLUMNS = [
  ["Link", (row) => withRemark(row.street ? `${row.link_id}, ${row.street}` : row.link_id, `${row.from} → ${row.to}`)],
  ["Length", (row) => `${(row.length_m / DISTANCE.metres).toFixed(2)} ${DISTANCE.name}`],
  ["Change", (row) => row.change],
];
