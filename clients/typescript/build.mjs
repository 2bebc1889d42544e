// Builds dist/ for this platform. BASALT_ADDON names a library that Cargo has already built.

import { execFileSync } from "node:child_process";
import { copyFileSync, rmSync } from "node:fs";

function buildAddon() {
  const options = ["--locked", "--package=basalt-typescript", "--profile=binding"];
  const messages = execFileSync(
    "cargo",
    ["build", ...options, "--message-format=json-render-diagnostics"],
    { encoding: "utf8", stdio: ["ignore", "pipe", "inherit"], maxBuffer: Infinity },
  );
  const artifacts = messages
    .trim()
    .split("\n")
    .map((line) => JSON.parse(line));
  return artifacts.findLast(({ target }) => target?.name === "basalt_typescript").filenames[0];
}

rmSync("dist", { recursive: true, force: true });
execFileSync("node_modules/.bin/tsc", { stdio: "inherit" });
copyFileSync(process.env.BASALT_ADDON ?? buildAddon(), "dist/basalt.node");
