// Updates a live part of the document in place, so that it keeps the focus, scroll positions, open <details>
// elements and clicks in progress. Elements are matched by `data-key`, or else by position.
import type { Child } from "./dom";

/** Pairs each node with a key that is unique among its siblings. */
function listKeyedNodes<Type extends Node>(nodes: Type[]): [key: string, node: Type][] {
  const counts = new Map<string, number>();
  return nodes.map((node) => {
    const name = `${node.nodeName} ${node instanceof HTMLElement ? node.dataset.key : ""}`;
    counts.set(name, (counts.get(name) ?? 0) + 1);
    return [`${name} ${counts.get(name)}`, node];
  });
}

function updateNode(node: Node, template: Node): void {
  if (!(node instanceof HTMLElement && template instanceof HTMLElement)) {
    if (node.nodeValue !== template.nodeValue) {
      node.nodeValue = template.nodeValue;
    }
    return;
  }
  for (const name of node.getAttributeNames()) {
    if (!template.hasAttribute(name) && name !== "open") {
      node.removeAttribute(name);
    }
  }
  for (const { name, value } of template.attributes) {
    if (node.getAttribute(name) !== value) {
      node.setAttribute(name, value);
    }
  }
  node.onclick = template.onclick;
  updateChildren(node, [...template.childNodes]);
}

/** Makes the children of `parent` equal to `templates`, which must not be in the document. */
export function updateChildren(parent: HTMLElement, templates: Child[]): void {
  const nodes = new Map<string, Node>(listKeyedNodes([...parent.childNodes]));
  const expected = new Map(
    listKeyedNodes(templates.map((child) => (typeof child === "string" ? new Text(child) : child))),
  );
  nodes.forEach((node, key) => expected.has(key) || parent.removeChild(node));
  let cursor = parent.firstChild;
  for (const [key, template] of expected) {
    const node = nodes.get(key) ?? template;
    if (node !== template) {
      updateNode(node, template);
    }
    // Moving an element takes the focus from it, so the others move around the focused one.
    if (node === cursor || node.contains(document.activeElement)) {
      cursor = node.nextSibling;
    } else {
      parent.insertBefore(node, cursor);
    }
  }
}
