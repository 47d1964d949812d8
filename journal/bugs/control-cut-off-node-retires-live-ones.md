# Live nodes were retired through a node that was cut off

Found by reading.

**Showed:** in the simulator, a cut-off node took the retirement of all three holders of a partition. Once it was back, the controller expelled them together.

**Cause:** only a node with a lease can check that a machine is up and holds needed copies. The controller trusted whatever was passed on to it.

**Fix:** the controller asks the same question. It drains a member whose copies are needed, and retires it afterwards. A member that is dead is retired once it has been expelled.
Refusing `retire` without a lease was no option, since a restart of all may need it.

**Test:** `RetiredAliveTest`.

**Cost:** after a restart of all, a retired machine that is silent, and does not refuse connections, may be waited for until it is expelled, which takes up to 15 s.
