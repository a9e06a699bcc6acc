// The frame that the replay shows. It lives in the page's URL, so a reload or a copied link keeps it.
import type { Timeline } from "../data";
import { createButton } from "../dom";
import type { NodeLinker } from "../links";
import { readUrlParameter, type Selection, writeUrlParameter } from "../selection";
import { computeRates } from "./replay";

/** The frame in the URL, or else that of the highest spill, or else that of the most storage. */
function chooseFirstFrame({ time_s, river_spill_m3, flood_m3, storage_m3 }: Timeline): number {
  const savedFrame = time_s.findIndex((timeS) => String(timeS) === readUrlParameter("time_s"));
  const rates = computeRates(
    time_s,
    river_spill_m3.map((volumeM3, frame) => volumeM3 + flood_m3[frame]),
  ).map((rate) => rate || 0);
  const values = rates.some((rate) => rate > 0) ? rates : storage_m3;
  return savedFrame >= 0 ? savedFrame : values.indexOf(Math.max(...values));
}

/** Dispatches "change". */
export class Playhead extends EventTarget {
  frame: number;

  constructor(private readonly timeline: Timeline) {
    super();
    this.frame = chooseFirstFrame(timeline);
    addEventListener("popstate", () => this.moveToFrame(chooseFirstFrame(timeline)));
  }

  moveToFrame(frame: number): void {
    this.frame = frame;
    this.dispatchEvent(new Event("change"));
  }

  /** Browsers limit how often the URL may change, so a drag or a playback saves only its end. */
  saveFrame(): void {
    writeUrlParameter("time_s", String(this.timeline.time_s[this.frame]));
  }

  /** To the frame whose interval holds `timeS`. */
  moveToTime(timeS: number): void {
    const { time_s } = this.timeline;
    const frame = time_s.findIndex((frameTimeS) => frameTimeS >= timeS);
    this.moveToFrame(frame < 0 ? time_s.length - 1 : frame);
    this.saveFrame();
  }
}

export function createReplayLinker(selection: Selection, playhead: Playhead): NodeLinker {
  return (name, timeS, text = name) => {
    const asset = selection.assets.findById(`node:${name}`);
    return asset
      ? createButton("link", text, () => {
          selection.revealAsset(asset);
          if (timeS !== undefined) {
            playhead.moveToTime(timeS);
          }
        })
      : text;
  };
}
