# Five nodes in the namespace "tidetable". docs/deploying.md has the steps.
apiVersion: v1
kind: Service
metadata:
  name: nodes
  namespace: tidetable
spec:
  clusterIP: None
  # Nodes must find one another before any of them is ready.
  publishNotReadyAddresses: true
  selector: {app: tidetable}
  ports:
    - {name: clients, port: 7400}
---
# For HTTP and Redis clients, which may use any node that serves.
apiVersion: v1
kind: Service
metadata:
  name: tidetable
  namespace: tidetable
spec:
  selector: {app: tidetable}
  ports:
    - {name: http, port: 7401}
    - {name: redis, port: 7402}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: tidetable
  namespace: tidetable
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: tidetable}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: node
  namespace: tidetable
spec:
  serviceName: nodes
  replicas: 5
  # No node is ready until a majority of the voters runs.
  podManagementPolicy: Parallel
  # A ready node may still lack copies, and a release may need all nodes stopped. So the operator replaces pods.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: tidetable}
  template:
    metadata:
      labels: {app: tidetable}
    spec:
      enableServiceLinks: false
      automountServiceAccountToken: false
      # SIGTERM hands partitions over first, so this must be longer than handover-limit.
      terminationGracePeriodSeconds: 45
      securityContext:
        runAsNonRoot: true
        fsGroup: 7400
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: tidetable}
      containers:
        - name: node
          image: tidetable
          args:
            - node
            - --id=$(POD)
            - --advertise=$(POD).nodes.tidetable.svc
            - --bind=0.0.0.0:7400
            - --seeds=node-0.nodes.tidetable.svc:7400,node-1.nodes.tidetable.svc:7400,node-2.nodes.tidetable.svc:7400,node-3.nodes.tidetable.svc:7400,node-4.nodes.tidetable.svc:7400
            - --data=/var/lib/tidetable/data
            - --secrets=/etc/tidetable/secrets
          env:
            - name: POD
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            # A pod that is replaced gets a new address, and Java would remember the old one for 30 s.
            - {name: TIDETABLE_JAVA_OPTS, value: -Dsun.net.inetaddr.ttl=1 -Dsun.net.inetaddr.negative.ttl=1}
          resources:
            # No limit on processor time: its throttling pauses the whole process, and reads with it.
            requests: {cpu: "4", memory: 24Gi}
            limits: {memory: 24Gi}
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          readinessProbe:
            httpGet: {path: /readyz, port: 7401, scheme: HTTPS}
            periodSeconds: 2
          volumeMounts:
            - {name: data, mountPath: /var/lib/tidetable}
            - {name: secrets, mountPath: /etc/tidetable/secrets, readOnly: true}
      volumes:
        - name: secrets
          secret: {secretName: tidetable, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 150Gi}
