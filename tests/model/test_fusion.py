import numpy as np
import pytest

from coengage.config.fusion import CONTEXT_COUNT, FEATURE_COUNT, HIDDEN_COUNT
from coengage.model.fusion import FusionInputs, _compute_gradients, _Layers, _run_layers, compute_scores, fit_network


def generate_inputs(generator, query_count):
    contexts = generator.uniform(-0.5, 0.5, (query_count, CONTEXT_COUNT)).astype(np.float32)
    contexts[:, 0] = 1
    features = 8 * generator.random((query_count, 32, FEATURE_COUNT), np.float32)
    return FusionInputs(features, np.full((query_count, 32), 1000, np.int32), contexts)


def test_gradients_match_finite_differences():
    generator = np.random.default_rng(0)
    inputs, labels = generate_inputs(generator, 5), generator.random((5, 32))
    shapes = (CONTEXT_COUNT, FEATURE_COUNT + HIDDEN_COUNT), (FEATURE_COUNT, HIDDEN_COUNT), HIDDEN_COUNT
    layers = _Layers(*(generator.normal(0, 0.1, shape) for shape in shapes))

    def compute_loss(**changes):
        logits, _ = _run_layers(layers._replace(**changes), inputs)
        return np.sum(labels * (np.logaddexp2.reduce(logits, axis=1, keepdims=True) - logits))

    for name, gradient in _compute_gradients(layers, inputs, labels)._asdict().items():
        step = generator.normal(0, 1e-8, gradient.shape)
        difference = compute_loss(**{name: getattr(layers, name) + step}) - compute_loss()
        assert difference == pytest.approx(np.sum(gradient * step), rel=1e-3)


def test_network_learns_what_a_linear_model_cannot_and_ignores_constant_features():
    inputs = generate_inputs(np.random.default_rng(0), 4000)
    inputs.features[:, :, 5] = 0
    targets = np.abs(inputs.features[:, :, 0] - 4 - 4 * inputs.contexts[:, 1:2]).argmin(axis=1)
    network = fit_network(inputs.select_queries(slice(3000)), np.eye(32, dtype=np.float32)[targets[:3000]])
    scores = compute_scores(network, inputs)
    assert np.mean(scores.argmax(axis=1)[3000:] == targets[3000:]) > 0.7
    inputs.features[:, :5, 5] = 9
    np.testing.assert_allclose(compute_scores(network, inputs), scores, rtol=1e-3)
