/** Carries out operators' requests, and puts together the cluster's status. */
package io.tidetable.core.controller.admin;
