// Eclipse Tahu's Sparkplug B codec, one line at a time: hexadecimal to JSON, or a JSON object to hexadecimal.
const codec = require("sparkplug-payload").get("spBv1.0");
const lines = require("readline").createInterface({ input: process.stdin });

lines.on("line", (line) => {
  if (line.startsWith("{")) {
    console.log(Buffer.from(codec.encodePayload(JSON.parse(line))).toString("hex"));
  } else {
    const payload = codec.decodePayload(Buffer.from(line, "hex"));
    console.log(JSON.stringify(payload, (_, value) => (value?.toNumber ? value.toNumber() : value)));
  }
});
