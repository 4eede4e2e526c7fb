# Voters 1 to 3, one in each zone; docs/packages.md has the procedure. It needs Kubernetes 1.31 or later.
apiVersion: v1
kind: Service
metadata:
  name: ruthven-voter
spec:
  clusterIP: None
  # A server becomes ready only after it has reached the others.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: ruthven, app.kubernetes.io/component: voter}
  ports:
    - {name: ruthven, port: 7000}
    - {name: https, port: 7001}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: ruthven-voter
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: ruthven, app.kubernetes.io/component: voter}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: ruthven-voter
spec:
  serviceName: ruthven-voter
  replicas: 3
  # A pod's ordinal is its server ID.
  ordinals: {start: 1}
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels: {app.kubernetes.io/name: ruthven, app.kubernetes.io/component: voter}
  template:
    metadata:
      labels: {app.kubernetes.io/name: ruthven, app.kubernetes.io/component: voter}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: topology.kubernetes.io/zone
              labelSelector:
                matchLabels: {app.kubernetes.io/name: ruthven, app.kubernetes.io/component: voter}
      containers:
        - name: ruthven
          image: ruthven:0.4.0
          args:
            - server
            - --config=/etc/ruthven/cluster.properties
            - --id=$(SERVER_ID)
            - --data-directory=/var/lib/ruthven/data
            - --probe-address=0.0.0.0:7002
          env:
            - name: SERVER_ID
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}
          ports:
            - {name: ruthven, containerPort: 7000}
            - {name: https, containerPort: 7001}
            - {name: probe, containerPort: 7002}
          # The heap is half of the memory limit; see docs/sizing.md. A CPU limit would stall the server.
          resources:
            requests: {cpu: "8", memory: 16Gi}
            limits: {memory: 16Gi}
          startupProbe:
            httpGet: {path: /health, port: probe}
            periodSeconds: 2
            timeoutSeconds: 3
            failureThreshold: 300
          livenessProbe:
            httpGet: {path: /health, port: probe}
            timeoutSeconds: 3
            failureThreshold: 12
          readinessProbe:
            httpGet: {path: /ready, port: probe}
            periodSeconds: 2
            timeoutSeconds: 3
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/ruthven}
            - {name: config, mountPath: /etc/ruthven, readOnly: true}
            - {name: tmp, mountPath: /tmp}
            - {name: shm, mountPath: /dev/shm}
      volumes:
        - name: config
          secret: {secretName: ruthven-voter, defaultMode: 0440}
        - name: tmp
          emptyDir: {}
        # It outlives a container, so a restarted process resumes at once. A new pod counts as a reboot.
        - name: shm
          emptyDir: {medium: Memory}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        # Two live processes with one ID void the guarantees.
        accessModes: [ReadWriteOncePod]
        resources:
          requests: {storage: 200Gi}
