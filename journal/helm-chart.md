# The Helm chart

**Problem.** A model that tried the manifest as a new user found three faults. It set no failure domains, it ran only the example job, and scaling in broke the next scaling out: pod names are node ids, and a retired id never returns.

| way to scale in and out | verdict |
| --- | --- |
| Let a retired name return with an empty disk. | The retired names are a set that only grows, which voters pass on without a quorum, and which recovery relies on. Names would need generations everywhere. |
| Put a random id of the volume into the node's id. | Then a lost disk is a new node, and the old one must be retired by hand. |
| Never retire. | Erasures and upgrades wait for a node that is only down. |
| **Remove a StatefulSet's first pods, and add last ones.** | Chosen. Ordinals only rise, so no name is used twice, and the product needs no change. The chart looks the StatefulSet up, and refuses numbers that fall. |

- **Zones** are one StatefulSet each. A pod cannot read its machine's zone label without rights on the API, and its volume ties it to one zone anyway.
- **Pods are replaced by hand.** Kubernetes would roll the StatefulSets side by side, and readiness does not say that all copies are whole.
- **Volumes outlive their pods.** Deleting them on scaling in would turn one wrong number into the loss of several copies.

`deploy/check-chart` passed with Kubernetes 1.34.3 and Helm 4.2. It is not part of CI, since it needs an image.

## What the check covers

- **No kubelet has run this chart.** deploy/check-chart installs it in a Kubernetes 1.34 control plane, at the `restricted` pod security level. It runs each pod from the image's files with a read-only root, and then replaces, removes and adds a node.
- Scheduling, probes, DNS and real volumes are untested. The image was built with buildah, on Debian with a JDK in place of the default base.
