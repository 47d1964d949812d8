/** What a development server has in place of a quorum. */
package io.tidetable.node.dev;
