// Bundles the console into ../site, with the licence of every package that went in.
import { readdirSync, readFileSync, statSync, writeFileSync } from "node:fs";
import { gzipSync } from "node:zlib";
import { build } from "esbuild";

const { metafile, outputFiles } = await build({
  entryPoints: ["main.js"], outfile: "app.js", write: false, bundle: true, minify: true, format: "esm", legalComments: "none", metafile: true,
  loader: { ".css": "text" },
});
writeFileSync("../site/app.js.gz", gzipSync(outputFiles[0].contents, { level: 9 }));

const bundled = Object.entries(metafile.outputs["app.js"].inputs).filter(([, input]) => input.bytesInOutput > 0);
const packages = new Set(bundled.flatMap(([path]) => path.match(/^.*node_modules\/(@[^/]+\/)?[^/]+/)?.[0] ?? []));
const notices = [...packages].sort().map((dir) => {
  const { name, version, license } = JSON.parse(readFileSync(`${dir}/package.json`));
  const texts = readdirSync(dir, { recursive: true }).filter((file) => /^(licen[cs]e|notice)/i.test(file) && statSync(`${dir}/${file}`).isFile())
    .sort().map((file) => readFileSync(`${dir}/${file}`, "utf8"));
  return [`==== ${name} ${version} (${license})`, ...texts].join("\n\n");
});
writeFileSync("../site/licences.txt", `The console includes these packages.\n\n${notices.join("\n\n")}`);
