"use strict";

const { readdirSync, readFileSync } = require("node:fs");
const { join } = require("node:path");
const js = require("@eslint/js");
const globals = require("globals");

// A page's scripts are not modules: each sees what the others declare at their top level.
const crates = join(__dirname, "../../crates");
const declared = readdirSync(crates, { recursive: true })
  .filter((path) => /\/assets\/.*\.js$/.test(path))
  .map((path) => readFileSync(join(crates, path), "utf8"))
  .flatMap((script) => [...script.matchAll(/^(const|let|class|(?:async )?function) (\w+)/gm)])
  .map(([, keyword, name]) => [name, keyword === "let" ? "writable" : "readonly"]);

module.exports = [
  js.configs.recommended,
  { ignores: ["**/assets/**"], languageOptions: { globals: globals.node } },
  {
    files: ["**/assets/**/*.js"],
    languageOptions: {
      sourceType: "script",
      globals: { ...globals.browser, uPlot: "readonly", ...Object.fromEntries(declared) },
    },
    rules: {
      "no-redeclare": ["error", { builtinGlobals: false }],
      "no-unused-vars": ["error", { vars: "local" }],
    },
  },
];
