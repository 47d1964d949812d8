/** What it takes to run one partition's part of an epoch again. */
package io.tidetable.core.lineage;
