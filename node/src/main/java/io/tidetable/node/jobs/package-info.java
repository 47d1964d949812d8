/** Named jobs: how a node starts, watches and stops their processes, and how such a process keeps in step with its node. */
package io.tidetable.node.jobs;
