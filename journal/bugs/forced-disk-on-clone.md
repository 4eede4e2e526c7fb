# `force-quorum` accepted a moved disk on a cloned machine

A model reader of the journal found it in [Forcing a moved disk](../design/forcing-a-moved-disk.md). The loss is the Spin counterexample
`BUG_FORCE_MOVED_DISK`; I did not clone a real machine.

**Cause.** A machine was its machine ID and host name, both of which a copy of the system image keeps.

**Fix.** `MachineIdentity` adds the permanent addresses of the network devices, which a hypervisor assigns anew to a clone. Without any,
nothing tells a reboot from a clone, so it adds the boot ID and the device number of `/dev/shm`, and the voter refuses after either changes.
A resumed voter adopts the new identity, because its record proves that it is on the same machine. Tests: `MachineIdentityTest`,
`ResumptionTest.resumedVoterAdoptsTheChangedIdentityOfItsMachine`.

**Rejected.** The DMI UUID is readable only by root. The boot ID alone would refuse the main use, a power loss, everywhere.

**Limit.** A clone that also keeps its hardware addresses presents exactly the inputs of a rebooted machine, so no rule can treat them differently.

**Cost.** In most containers, after a change of network cards, and until the first rejoin after the upgrade, `force-quorum` is refused.
An empty replacement for the missing voter still ends the wait.

## Related leads of a model tester of consensus

- *A `force-quorum` that a later member refuses leaves the earlier ones forced.* They count as `ACTIVE` on disks that the operator has
  declared current. That loses data only if one of those disks is old, which is the command's stated condition.
- *`Peers.getLink` throws for the voter's own credential.* `Replica.routeConnection` passes it only the IDs of peers.
