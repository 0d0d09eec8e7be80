// Turns the `flows` of a `paths` response into the nodes and links of a Sankey diagram.

/** Returns the `steps` of a sample's row selector that picks exactly the users of `node`. */
function listStepConditions({ step, kind, label }, nodes) {
  if (kind === "label") return [{ step, in: [label] }];
  if (kind === "end")
    return [
      { step: step - 1, not_in: [null] },
      { step, in: [null] },
    ];
  const labels = nodes.filter((node) => node.step === step && node.kind === "label").map((node) => node.label);
  return [{ step, not_in: [...labels, null] }];
}

/** Returns `{columns, links}`. A node is `{kind, label, step, users, steps}` and a link `{source, target, users, steps}`. */
export function buildFlows(flows) {
  const nodes = flows.nodes.map((node) => ({ ...node, steps: listStepConditions(node, flows.nodes) }));
  const links = flows.links.map((link) => {
    const [source, target] = [nodes[link.source], nodes[link.target]];
    return { source, target, users: link.users, steps: [...source.steps, ...target.steps] };
  });
  return { columns: [...Map.groupBy(nodes, (node) => node.step).values()], links };
}
