# Packages, probes and the last steps of CI

**Maven.** The single jar contained the POMs of four modules, so `install-file` took it for `ruthven-protocol`. It now has one POM without dependencies, and the
release holds both in a repository layout. `deploy-file` would add checksums, but writes metadata into the local repository of whoever builds.

**Image.** No base image and no container engine were available, so Jib could not have run either. The Dockerfile is unbuilt. The manifests were applied to a real
API server without nodes, under the `restricted` pod security level, with the commands of the guide.

**Probes.** The address is an option of `server`, not a line of `cluster.properties`: clients of release 0.3.0 refuse unknown lines, and every pod has the same address.
Even the role was left out of the response, so that the port needs no review when the status gains a field.

**CI.** After Maven, the steps took about 480 s in sequence: Python 125 s, three demos 160 s, the guides 190 s. The tests of Python's writes add about 70 s.
They now run on workers with disjoint cores, because a replica sizes its polling threads by the cores that it sees. Equal shares of 8 cores were the first plan, and would have
silently reduced the demo to its small size, so its worker has two shares. Running the Python tests beside Maven would save more, but their launcher builds in the same `target` directories.
